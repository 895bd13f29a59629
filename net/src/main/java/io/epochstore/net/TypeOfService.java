package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;

/** Marks the packets of large transfers, which Linux's pfifo_fast queue then sends behind those of small responses. */
public final class TypeOfService {
    private static final int IPTOS_THROUGHPUT = 0x08;

    private TypeOfService() {}

    public static void setBulk(Channel channel, boolean isBulk) {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.IP_TOS, isBulk ? IPTOS_THROUGHPUT : 0);
        }
    }
}
