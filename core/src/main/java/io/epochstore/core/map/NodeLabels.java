package io.epochstore.core.map;

/** The failure domains of a node. */
public record NodeLabels(String rack, String host) {
    /** Returns the labels that differ in {@code newLabels}, such as {@code rack r1 -> r2}. */
    public String describeChange(NodeLabels newLabels) {
        String rackChange = rack.equals(newLabels.rack) ? "" : "rack %s -> %s".formatted(rack, newLabels.rack);
        String hostChange = host.equals(newLabels.host) ? "" : "host %s -> %s".formatted(host, newLabels.host);
        return rackChange.isEmpty() || hostChange.isEmpty() ? rackChange + hostChange : rackChange + ", " + hostChange;
    }
}
