package io.epochstore.ledger.raft;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/** The links of a {@link MemberChangeCampaign}, which delay, reorder and drop messages. Thread-safe. */
final class CampaignNetwork {
    private final EventLoop loop;
    private final Random random;
    private final Map<String, CampaignMember> membersByName;
    private final BiConsumer<String, AppendEntriesRequestProto> appendListener;
    private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
    private final Set<String> isolatedNames = ConcurrentHashMap.newKeySet();
    private final Map<List<String>, Duration> maxDelays = new ConcurrentHashMap<>();

    /** {@code appendListener} gets the sender's name and each append, before the network decides on its delivery. */
    CampaignNetwork(
            EventLoop loop,
            long seed,
            Map<String, CampaignMember> membersByName,
            BiConsumer<String, AppendEntriesRequestProto> appendListener) {
        this.loop = loop;
        this.random = new Random(seed);
        this.membersByName = membersByName;
        this.appendListener = appendListener;
    }

    void isolateMember(String name) {
        isolatedNames.add(name);
    }

    void cutLink(String senderName, String targetName) {
        cutLinks.add(List.of(senderName, targetName));
    }

    void delayLink(String senderName, String targetName, Duration maxDelay) {
        maxDelays.put(List.of(senderName, targetName), maxDelay);
    }

    void healLinks() {
        isolatedNames.clear();
        cutLinks.clear();
        maxDelays.clear();
    }

    Transport createTransport(String senderName, BooleanSupplier isSenderRunning) {
        return (endpoint, _, request, timeoutNanos, handler) -> {
            loop.schedule(timeoutNanos, () -> handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "no answer")));
            reportAppend(senderName, (Request.MemberCall) request);
            CampaignMember target = membersByName.get(endpoint.name());
            if (target == null || !target.isRunning() || !isSenderRunning.getAsBoolean()) {
                handler.accept(new Response.Failure(ErrorCode.TIMEOUT, "not running"));
                return;
            }
            sendMessage(senderName, endpoint.name(), () -> {
                if (target.isRunning()) {
                    target.callHandler.handleRequest(request, response -> {
                        if (target.isRunning() && isSenderRunning.getAsBoolean()) {
                            sendMessage(endpoint.name(), senderName, () -> handler.accept(response));
                        }
                    });
                }
            });
        };
    }

    private void sendMessage(String senderName, String targetName, Runnable delivery) {
        List<String> link = List.of(senderName, targetName);
        if (!cutLinks.contains(link) && link.stream().noneMatch(isolatedNames::contains)) {
            loop.schedule(
                    random.nextLong(maxDelays.getOrDefault(link, Duration.ZERO).toNanos() + 1), delivery);
        }
    }

    private void reportAppend(String senderName, Request.MemberCall call) {
        if (MemberRequest.CODEC.decode(call.payload()) instanceof MemberRequest.CallRatis ratisCall
                && ratisCall.method() == MemberRequest.RatisMethod.APPEND_ENTRIES) {
            try {
                appendListener.accept(senderName, AppendEntriesRequestProto.parseFrom(ratisCall.message()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
