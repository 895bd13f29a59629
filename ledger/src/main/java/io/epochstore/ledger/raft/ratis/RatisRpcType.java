package io.epochstore.ledger.raft.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The class that Ratis loads by name to find the {@link RatisRpc} in its parameters. */
public final class RatisRpcType implements RpcType {
    private static final String PARAMETER_KEY = "epochstore.rpc";

    static Parameters createParameters(RatisRpc rpc) {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER_KEY, rpc, RatisRpc.class);
        return parameters;
    }

    @Override
    public String name() {
        return RatisRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(PARAMETER_KEY, RatisRpc.class);
    }
}
