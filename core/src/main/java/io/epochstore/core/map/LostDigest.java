package io.epochstore.core.map;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;

/** An operator declared in {@code epoch} that the blob had no intact copy. Copies written since are not concerned. */
public record LostDigest(Digest digest, @Since(2) long epoch) {}
