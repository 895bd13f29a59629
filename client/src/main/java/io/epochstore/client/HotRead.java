package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.core.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read of a blob that this client has read recently. It may go to any replica. The first such read leads, and later ones
 * wait for its content. A client thus has one read of a hot blob in flight, and sends fewer the slower its replicas answer.
 *
 * <p>Only content is shared, since a digest has no other content. "Absent" may predate a waiting read (P6).
 */
final class HotRead extends ReadOperation {
    private enum Role {
        LEADER,
        FOLLOWER,
        /** A leader that has released its followers, or a follower that has been released. */
        INDEPENDENT
    }

    private Role role;

    HotRead(
            OperationContext context,
            ReadQuery query,
            @Nullable Peer preferredHolder,
            BiConsumer<GetResult, @Nullable Peer> callback) {
        super(context, query, preferredHolder, true, callback);
        List<HotRead> followers = context.hotReadFollowers.putIfAbsent(query.digest(), new ArrayList<>());
        role = followers == null ? Role.LEADER : Role.FOLLOWER;
        if (followers != null) {
            followers.add(this);
        }
    }

    @Override
    void advance() {
        if (role != Role.FOLLOWER) {
            super.advance();
        }
    }

    @Override
    boolean isWaiting() {
        return role == Role.FOLLOWER || super.isWaiting();
    }

    @Override
    void handleAbsentResponse() {
        releaseFollowers(null, null);
    }

    @Override
    void reportResult(GetResult result, @Nullable Peer holder) {
        releaseFollowers(result instanceof GetResult.Found found ? found : null, holder);
        super.reportResult(result, holder);
    }

    /** Gives each follower its own copy of {@code found}. If that is null, each asks the nodes itself. */
    private void releaseFollowers(GetResult.@Nullable Found found, @Nullable Peer holder) {
        if (role != Role.LEADER) {
            return;
        }
        role = Role.INDEPENDENT;
        for (HotRead follower : Objects.requireNonNull(context.hotReadFollowers.remove(query.digest()))) {
            if (follower.isFinished()) {
                continue;
            }
            follower.role = Role.INDEPENDENT;
            if (found == null) {
                follower.resumeTicks();
                follower.advance();
            } else {
                context.sharedReadCount++;
                follower.finish(
                        new GetResult.Found(
                                found.size(), new Payload(found.content().clone())),
                        holder);
            }
        }
    }
}
