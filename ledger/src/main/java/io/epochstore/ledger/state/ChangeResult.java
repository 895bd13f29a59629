package io.epochstore.ledger.state;

import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.settings.Settings;
import org.jspecify.annotations.Nullable;

/** What the first attempt of a change has decided for all attempts with its {@link ChangeKey}. */
public sealed interface ChangeResult {
    /** The change has taken effect. */
    @Tag(1)
    record Applied() implements ChangeResult {}

    /** The change never takes effect. {@code message} is empty unless a command has carried it. */
    @Tag(2)
    record Rejected(RejectionCode code, String message) implements ChangeResult {}

    /**
     * The change has created, refused or cancelled an operation.
     *
     * @param summary its final state, once the list of operations has dropped it
     */
    @Tag(3)
    record Decided(
            long operationId,
            boolean isRefused,
            @Since(5) @Nullable Operation summary) implements ChangeResult {}

    /**
     * A change of the members has started. This is the only result that a later one replaces.
     *
     * @param voterSetFingerprint of the voters before its first step
     */
    @Tag(4)
    record Started(long voterSetFingerprint) implements ChangeResult {}

    /** A change of the members has taken effect. */
    @Tag(5)
    record MembersChanged() implements ChangeResult {}

    /** A change of the settings has taken effect, and has left {@code settings}. */
    @Tag(6)
    record SettingsChanged(Settings settings) implements ChangeResult {}

    default boolean isRefusal() {
        return this instanceof Rejected || (this instanceof Decided decided && decided.isRefused());
    }
}
