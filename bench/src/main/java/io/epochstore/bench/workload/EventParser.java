package io.epochstore.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Reads the {@code events} of a workload, and checks their labels. */
final class EventParser {
    private static final Map<String, Selector> SELECTORS = Map.of(
            "random", Selector.RANDOM,
            "same_rack", Selector.SAME_RACK,
            "shared_replicas", Selector.SHARED_REPLICAS,
            "ledger_leader", Selector.LEDGER_LEADER);

    private final Workload.ClusterShape cluster;
    private final Set<String> labels = new LinkedHashSet<>();
    private final Set<String> ledgerLabels = new HashSet<>();

    private EventParser(Workload.ClusterShape cluster) {
        this.cluster = cluster;
    }

    /** Returns the events by {@code at_s}, and in file order within one instant. */
    static List<Event> parseEvents(List<JsonFields> objects, Workload.ClusterShape cluster) {
        EventParser parser = new EventParser(cluster);
        List<Event> events = new ArrayList<>();
        for (JsonFields fields : objects.stream()
                .sorted(Comparator.comparingDouble(EventParser::parseTime))
                .toList()) {
            events.add(parser.parseEvent(fields, events.size()));
        }
        return List.copyOf(events);
    }

    private Event parseEvent(JsonFields fields, int index) {
        Action action = parseAction(fields);
        String selection = fields.getString("select", "random");
        Selector selector = parseSelector(fields, action, selection);
        boolean selectsLedger = selector == Selector.LEDGER_LEADER || ledgerLabels.contains(selection);
        if (selectsLedger && !action.isFault()) {
            throw fields.createError("select", "storage nodes, since action is " + action.getKey());
        }
        int ledgerCount = fields.getInt("ledger_nodes", 0, cluster.ledgerCount(), 0);
        if (ledgerCount > 0 && action != Action.PARTITION) {
            throw fields.createError("ledger_nodes", "no value, since action is not partition");
        }
        if (!action.hasDuration() && fields.hasField("duration_s")) {
            throw fields.createError("duration_s", "no value, since action is neither pause nor partition");
        }
        int count = fields.getInt(
                "count",
                ledgerCount > 0 ? 0 : 1,
                selectsLedger ? cluster.ledgerCount() : WorkloadParser.MAX_NODE_COUNT,
                selector == Selector.LABEL ? Event.ALL : 1);
        Event event = new Event(
                index,
                parseTime(fields),
                action,
                count,
                selector,
                selector == Selector.LABEL ? selection : "",
                parseLabel(fields, selectsLedger),
                action.hasDuration() ? fields.getNumber("duration_s", 0.001, WorkloadParser.MAX_SECONDS) : 0,
                ledgerCount,
                parseExpectation(fields, action));
        fields.rejectUnknownFields();
        return event;
    }

    private static double parseTime(JsonFields fields) {
        return fields.getNumber("at_s", 0, WorkloadParser.MAX_SECONDS);
    }

    private static Action parseAction(JsonFields fields) {
        String key = fields.getString("action", "");
        return Arrays.stream(Action.values())
                .filter(action -> action.getKey().equalsIgnoreCase(key))
                .findFirst()
                .orElseThrow(() -> fields.createError(
                        "action",
                        "one of "
                                + Arrays.stream(Action.values())
                                        .map(Action::getKey)
                                        .toList()));
    }

    private Selector parseSelector(JsonFields fields, Action action, String selection) {
        if (labels.contains(selection)) {
            return Selector.LABEL;
        }
        Selector selector = SELECTORS.get(selection.toLowerCase(Locale.ROOT));
        if (selector == null) {
            throw fields.createError(
                    "select",
                    "one of %s, or a label of an earlier event: %s"
                            .formatted(new TreeSet<>(SELECTORS.keySet()), labels));
        }
        if (action == Action.ADD && selector != Selector.RANDOM) {
            throw fields.createError("select", "no value or a label, since action is add");
        }
        return action == Action.ADD ? Selector.SPARE : selector;
    }

    private String parseLabel(JsonFields fields, boolean selectsLedger) {
        String label = fields.getString("label", "");
        if (SELECTORS.containsKey(label.toLowerCase(Locale.ROOT))) {
            throw fields.createError("label", "a name that is not a selector");
        }
        if (!label.isEmpty()) {
            labels.add(label);
            if (selectsLedger) {
                ledgerLabels.add(label);
            }
        }
        return label;
    }

    private static boolean parseExpectation(JsonFields fields, Action action) {
        String expectation = fields.getString("expect", "accepted").toLowerCase(Locale.ROOT);
        if (!List.of("accepted", "done", "refused").contains(expectation)) {
            throw fields.createError("expect", "accepted, done or refused");
        }
        if (expectation.equals("refused") && action.isFault()) {
            throw fields.createError("expect", "no value, since %s is not an admin request".formatted(action.getKey()));
        }
        return expectation.equals("refused");
    }
}
