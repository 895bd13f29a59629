import io.epochstore.core.map.*;
import io.epochstore.core.message.*;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.*;
import java.util.*;

/** Submits drains to the ledger's state machine with given used and free bytes. */
public class DrainCapacity {
    static LedgerState state;

    static Outcome applyCommand(Command command) {
        var transition = StateMachine.applyCommand(state, command);
        state = transition.state();
        return transition.outcome();
    }

    static void createCluster(int nodeCount) {
        state = LedgerState.EMPTY;
        UUID clusterId = new UUID(1, 1);
        applyCommand(new Command.Initialize(0, clusterId, 4, Settings.DEFAULTS));
        for (int id = 1; id <= nodeCount; id++) {
            var profile = new NodeProfile(new Endpoint("n" + id, "h" + id, 1), "", "r" + id, "h" + id, 1000);
            applyCommand(new Command.RegisterNodes(
                    0, List.of(new LedgerRequest.Register(clusterId, profile, new UUID(2, id), new UUID(3, id), 0))));
            submitOperation(OperationType.ADD, "n" + id);
        }
        List<Integer> nodeIds = new ArrayList<>();
        for (int index = 0; index < 48; index++) nodeIds.add(index % nodeCount + 1);
        applyCommand(new Command.PlacePartitions(0, nodeIds));
    }

    static String submitOperation(OperationType type, String name, long... usedAndFreeBytes) {
        var responders = new TreeMap<Integer, Long>();
        var space = new TreeMap<Integer, AdmissionEvidence.Space>();
        state.map().nodes().forEach(node -> responders.put(node.id(), node.incarnation()));
        for (int index = 0; index < usedAndFreeBytes.length; index += 2)
            space.put(index / 2 + 1, new AdmissionEvidence.Space(usedAndFreeBytes[index], usedAndFreeBytes[index + 1]));
        var request = new OperationRequest(type, List.of(name), List.of(), "test", "", null, null);
        var operation = ((Outcome.Decided) applyCommand(
                        new Command.SubmitOperation(0, request, new AdmissionEvidence(responders, space, List.of()))))
                .operation();
        return operation.state() + " "
                + operation.blockers().stream().map(Blocker::message).toList();
    }

    public static void main(String[] arguments) {
        createCluster(4);
        System.out.println("2 of 3 remaining nodes are full: "
                + submitOperation(OperationType.DRAIN, "n1", 600, 0, 600, 0, 600, 0, 600, 5000));
        createCluster(6);
        System.out.println("first drain: "
                + submitOperation(
                        OperationType.DRAIN, "n1", 700, 300, 700, 300, 700, 300, 700, 300, 700, 300, 700, 300));
        createCluster(6);
        System.out.println("drain at 74% full: "
                + submitOperation(
                        OperationType.DRAIN, "n1", 740, 260, 740, 260, 740, 260, 740, 260, 740, 260, 740, 260));
        System.out.println("retire of the same node, 95% copied: "
                + submitOperation(
                        OperationType.RETIRE, "n1", 740, 260, 880, 120, 880, 120, 880, 120, 880, 120, 880, 120));
    }
}
