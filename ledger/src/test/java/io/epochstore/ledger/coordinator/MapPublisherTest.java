package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.settings.Settings;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MapPublisherTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final MapPublisher publisher = new MapPublisher(scheduler.createLoop());

    @Test
    void pacesALargeUpdateToManyNodes() {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            publisher.handleGetMap(new GetMap(0, 5000), responses::add);
        }
        List<LostDigest> mebibyteOfDigests =
                Collections.nCopies(1 << 15, new LostDigest(Digest.compute(new byte[0]), 1));
        publisher.publishMap(
                new ClusterMap(new UUID(1, 1), 1, 1, Settings.DEFAULTS, List.of(), List.of(), mebibyteOfDigests), null);
        assertThat(responses).hasSize(32);

        List<Response> refusals = new ArrayList<>();
        publisher.handleGetMap(new GetMap(0, 0), refusals::add);
        assertThat(refusals)
                .map(response -> ((Response.Failure) response).code())
                .containsExactly(ErrorCode.OVERLOADED);

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(responses).hasSize(200).hasOnlyElementsOfType(Response.MapUpdate.class);
    }
}
