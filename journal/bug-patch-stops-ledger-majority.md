# `node patch` stopped a member's host while another member was down

- **Found by** an independent model-run test of the store.
- **Symptom.** All writes failed until the host was back. It needed a `host` label that differs from the address, or a member that died during the wait for the maintenance.
- **Cause.** The command compared the label with the member's URL, and checked the members only before the maintenance.
- **Fix.** It also compares the resolved addresses (`MemberLocations`), and repeats the check, on a fresh answer, as its last step before the script.
- **Cost.** A member that shares neither a name nor an address with the nodes of its machine is still not recognized; the `host` label must then name it.
- **Test.** `HostCommandsTest.patchDoesNotStopAMemberWhileAnotherIsDown`.
