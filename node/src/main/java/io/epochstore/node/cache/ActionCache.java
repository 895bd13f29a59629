package io.epochstore.node.cache;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.SavedSizeQuery;
import io.epochstore.reapi.BoundedParser;
import io.epochstore.reapi.proto.ActionResult;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results of build actions, for any protocol. A result is a hit only if all of its outputs are saved blobs, since a client
 * that defers downloads cannot recover from a missing one. Confined to the loop of its {@link EntryClient}.
 */
public final class ActionCache {
    /** The client of a lookup. */
    public interface Caller {
        /** Returns the time until its timeout, or 0 once it has disconnected. It bounds the verification of large outputs. */
        long getRemainingNanos();

        /** Called if the lookup needs much memory. Returns true if a bulk loop repeats it, and the answer of this one is ignored. */
        default boolean moveToBulkLoop() {
            return false;
        }
    }

    /** A result is parsed in memory. This holds about 25,000 outputs. */
    public static final int MAX_VALUE_BYTES = 4 << 20;

    /** The timeout of a caller that states none. It is Bazel's default. */
    public static final long DEFAULT_CALLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** An output that is still undecided then counts as missing, unless {@link OutputVerifier} extends the check. Its proof may need a node that has failed. */
    static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long EXTENSION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final EntryClient entries;
    private final BlobService blobs;
    private final OutputVerifier verifier;

    public ActionCache(EntryClient entries, BlobService blobs) {
        this(entries, blobs, new OutputVerifier(entries.loop()));
    }

    private ActionCache(EntryClient entries, BlobService blobs, OutputVerifier verifier) {
        this.entries = entries;
        this.blobs = blobs;
        this.verifier = verifier;
    }

    /** Returns a view with the results of the namespace {@code name}. A hit renews its outputs there. */
    public ActionCache withNamespace(String name) {
        return new ActionCache(entries, blobs.withNamespace(name), verifier);
    }

    /** Passes the action's result to {@code onResult}, or null for a miss. */
    public void getResult(
            String instanceName,
            Digest actionDigest,
            Caller caller,
            Consumer<@Nullable ActionResult> onResult,
            Consumer<Failed> onFailure) {
        getValue(
                instanceName,
                actionDigest,
                caller,
                value -> onResult.accept(value == null ? null : parseResult(value)),
                onFailure);
    }

    /**
     * As {@link #getResult}, but passes the bytes as they were written. Bytes that are not a result refer to no outputs, and
     * so are a hit: ccache stores its own format here with {@code layout=bazel}.
     *
     * @param onFailure called instead if the namespace is unknown
     */
    public void getValue(
            String instanceName,
            Digest actionDigest,
            Caller caller,
            Consumer<byte @Nullable []> onValue,
            Consumer<Failed> onFailure) {
        blobs.resolveNamespace(
                namespaceId -> entries.lookUpEntry(
                        EntryKeys.computeActionKey(namespaceId, instanceName, actionDigest), reader -> {
                            if (reader == null) {
                                onValue.accept(null);
                            } else {
                                new ResultRead(namespaceId, caller, onValue).start(reader);
                            }
                        }),
                onFailure);
    }

    /** Stores or replaces the action's result. {@code callback} gets null for success. */
    public void putResult(
            String instanceName, Digest actionDigest, ActionResult result, Consumer<@Nullable Failed> callback) {
        writeValue(instanceName, actionDigest, result.toByteArray(), OutputReferences.findError(result), callback);
    }

    /** As {@link #putResult}, for any bytes. */
    public void putValue(String instanceName, Digest actionDigest, byte[] value, Consumer<@Nullable Failed> callback) {
        writeValue(instanceName, actionDigest, value, findValueError(value), callback);
    }

    private OutputVerifier.Scope createScope(long namespaceId) {
        return new OutputVerifier.Scope(
                namespaceId,
                (digests, callback) -> SavedSizeQuery.findSavedSizes(
                        blobs, digests, Evidence.CONTENT_WITHOUT_MAJORITY, callback, _ -> callback.accept(Map.of())),
                (digests, callback) -> blobs.findMissing(
                        digests,
                        Evidence.INDEX,
                        result -> callback.accept(result instanceof ExistenceResult.Checked checked
                                && checked.missing().isEmpty())));
    }

    /** Without the memory to parse it, a value is stored unchecked. A lookup checks it in any case. */
    private @Nullable String findValueError(byte[] value) {
        MemoryAccount account = blobs.getBudget().openAccount(Priority.INTERACTIVE);
        try {
            return account.tryReserve(OutputCheck.estimateMemoryBytes(ActionResult.getDefaultInstance(), value))
                    ? OutputReferences.findError(BoundedParser.parseMessage(ActionResult.getDefaultInstance(), value))
                    : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        } finally {
            account.close();
        }
    }

    private void writeValue(
            String instanceName,
            Digest actionDigest,
            byte[] value,
            @Nullable String error,
            Consumer<@Nullable Failed> callback) {
        if (value.length > MAX_VALUE_BYTES) {
            callback.accept(new Failed(
                    ErrorCode.TOO_LARGE,
                    "size=%d exceeds the limit of %d bytes for an action result"
                            .formatted(value.length, MAX_VALUE_BYTES)));
        } else if (error != null) {
            callback.accept(new Failed(ErrorCode.INVALID_REQUEST, error));
        } else {
            blobs.resolveNamespace(
                    namespaceId -> entries.writeValue(
                            namespaceId,
                            EntryKeys.computeActionKey(namespaceId, instanceName, actionDigest),
                            value,
                            callback),
                    failure -> callback.accept(failure));
        }
    }

    private static @Nullable ActionResult parseResult(byte[] value) {
        try {
            return BoundedParser.parseMessage(ActionResult.getDefaultInstance(), value);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Reads a value and checks its outputs. Without memory for that, or after the timeout, it is a miss. */
    private final class ResultRead {
        private final long namespaceId;
        private final Caller caller;
        private final Consumer<byte @Nullable []> callback;
        private final MemoryAccount account = blobs.getBudget().openAccount(Priority.INTERACTIVE);
        private EventLoop.Timer timer = () -> {};
        private boolean isAnswered;

        ResultRead(long namespaceId, Caller caller, Consumer<byte @Nullable []> callback) {
            this.namespaceId = namespaceId;
            this.caller = caller;
            this.callback = callback;
        }

        void start(EntryReader reader) {
            long size = reader.getHeader().size();
            if (!(size > OutputCheck.MAX_SMALL_MESSAGE_BYTES && caller.moveToBulkLoop()) && account.tryReserve(size)) {
                reader.readValue(this::checkValue);
            } else {
                finish(null);
            }
        }

        private void checkValue(byte @Nullable [] value) {
            if (value == null) {
                finish(null);
                return;
            }
            try {
                if (account.tryReserve(OutputCheck.estimateMemoryBytes(ActionResult.getDefaultInstance(), value))) {
                    checkOutputs(BoundedParser.parseMessage(ActionResult.getDefaultInstance(), value), value);
                } else {
                    finish(null);
                }
            } catch (BoundedParser.TooManyFieldsException e) {
                finish(null);
            } catch (InvalidProtocolBufferException e) {
                finish(value);
            }
        }

        private void checkOutputs(ActionResult result, byte[] value) {
            var check = new OutputCheck(
                    entries.loop(),
                    blobs,
                    verifier,
                    createScope(namespaceId),
                    caller,
                    account,
                    isSaved -> finish(isSaved ? value : null));
            scheduleTimeout(check, CHECK_TIMEOUT_NANOS);
            check.start(result);
        }

        private void scheduleTimeout(OutputCheck check, long delayNanos) {
            timer = entries.loop().schedule(delayNanos, () -> {
                if (check.isDeadlineExtended()) {
                    scheduleTimeout(check, EXTENSION_POLL_NANOS);
                } else {
                    sendAnswer(null);
                }
            });
        }

        private void finish(byte @Nullable [] value) {
            timer.cancel();
            account.close();
            sendAnswer(value);
        }

        private void sendAnswer(byte @Nullable [] value) {
            if (!isAnswered) {
                isAnswered = true;
                callback.accept(value);
            }
        }
    }
}
