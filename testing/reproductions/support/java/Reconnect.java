import io.epochstore.core.message.*;
import io.epochstore.core.runtime.*;
import io.epochstore.net.*;
import io.epochstore.net.security.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/** One node's share of the fleet's clients: each is a production NettyTransport with its own TLS context. */
public class Reconnect {
    static AtomicInteger ok = new AtomicInteger(), failed = new AtomicInteger(), impairedCount = new AtomicInteger();
    static Endpoint target;

    static class Client {
        NettyEventLoop loop;
        NettyTransport t;
        boolean impaired;

        void sendRequest() {
            t.sendRequest(target, Lane.INTERACTIVE, new Request.Ping(), impaired ? 500_000_000L : 1_000_000_000L, r -> {
                boolean bad = !(r instanceof Response.Pong);
                (bad ? failed : ok).incrementAndGet();
                impairedCount.addAndGet((bad ? 1 : 0) - (impaired ? 1 : 0));
                impaired = bad;
                loop.schedule(
                        (long) (loop.getRandom().nextExponential() / (impaired ? 0.5 : 0.23) * 1e9), this::sendRequest);
            });
        }
    }

    public static void main(String[] a) throws Exception {
        int n = Integer.parseInt(a[0]);
        target = Endpoint.parse(a[1]);
        int rampSeconds = Integer.parseInt(a[2]), seconds = Integer.parseInt(a[3]);
        NettyEventLoop[] loops = {
            new NettyEventLoop("a", Throwable::printStackTrace), new NettyEventLoop("b", Throwable::printStackTrace)
        };
        List<Client> all = new ArrayList<>();
        for (int i = 0; i < n; i++) {
            var c = new Client();
            c.loop = loops[i % 2];
            c.t = new NettyTransport(
                    c.loop,
                    null,
                    a.length > 4 ? ClientCredentials.load(Path.of(a[4]), Files.readString(Path.of(a[5]))) : null);
            all.add(c);
        }
        for (int i = 0; i < n; i++) {
            var c = all.get(i);
            c.loop.schedule((long) (Math.sqrt((double) i / n) * rampSeconds * 1e9), c::sendRequest);
        }
        for (int s = 3; s <= seconds; s += 3) {
            Thread.sleep(3000);
            long t0 = System.nanoTime();
            loops[0].getNettyLoop().submit(() -> {}).get();
            System.out.println("t=" + s + " ok=" + ok.getAndSet(0) + " failed=" + failed.getAndSet(0) + " impaired="
                    + impairedCount + " clientLagMs=" + (System.nanoTime() - t0) / 1000000);
        }
    }
}
