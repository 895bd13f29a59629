# One definition of the admin API's schemas

## Problem

The ledger had records and hand-built JSON trees, the client had partial copies of the records, and the tools read about 110 fields by name.
A misspelled or renamed field showed as 0 or `-`, and no compiler noticed. The untyped code had one merit that had to stay: an older CLI
printed the fields and enum values of a newer ledger. The options below were reasoned, and only the chosen ones built.

## Where the types come from

| Option | Result |
|---|---|
| Generate them from the OpenAPI document | A build step, and classes without the methods that the ledger needs |
| Generate the document from them | The tests' check of responses against the document would compare the code with itself |
| **Records in the `admin` module; the document stays written by hand** | A renamed component fails that check, and the comparison with responses recorded before the change |

A route carries its response's type, so a query that returns another type does not compile. `--json` prints the received tree, not the record.

## Enum values of a newer release

| Option | Result |
|---|---|
| Read them as null | The table loses the name, and the components' types hide the null |
| An `UNKNOWN` constant | Loses the name too, and enters the stored enums and every switch of the state machine |
| A wrapper type | `assertThat(node.state()).isNotEqualTo(ACTIVE)` still compiles, and always passes |
| **Text in the record, and a nullable typed accessor** | Tables show the text, and NullAway finds each decision that must handle the null |

## Barriers

The admin service and Raft's fresh reads each batched empty entries. Raft's batcher remains, because followers use it without a coordinator
that leads. The log passes the coordinator's barriers to it. The simulator's log commits each barrier alone, which the interface also allows.
