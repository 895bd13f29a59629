package io.epochstore.bench.driver;

import io.epochstore.core.Digest;
import java.util.List;

/** What the store answered, before it is checked. */
public sealed interface Reply {
    Reply DONE = new Done();
    Reply NOT_FOUND = new NotFound();
    Reply SHED = new Shed();

    /** The blob was saved, or was read to its end. */
    record Done() implements Reply {}

    record NotFound() implements Reply {}

    /** Every digest that is in neither list is saved. An undecided digest may also be listed as missing. */
    record Existence(List<Digest> missing, List<Digest> undecided) implements Reply {}

    /** The driver dropped the operation from its own backlog, and sent no request. */
    record Shed() implements Reply {}

    /** An explicit error, after the client's retries. */
    record Failed(String code, String message) implements Reply {}
}
