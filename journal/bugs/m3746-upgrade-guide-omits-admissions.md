# M3746: the upgrade guide omitted the new rule for admissions

- **Found by** an independent test of the upgrade.
- **Symptom.** An admission of participants that was open at the activation of protocol version 6 failed, and a command of v0.5.0 could not propose one afterwards. The guide said neither.
- **Cause.** The fix of [X2028](x2028-foreign-key-admitted.md) requires key proofs in the proposal, and only its journal file stated that cost.
- **Fix.** [The guide](../../docs/operating/upgrades.md) says to propose with an upgraded command, and to propose an open admission again. No program changed, so both effects remain as the cost of X2028.
- **Test.** `TestAdmissionOfVersion5CarriesNoProofs` shows that the open admission fails and that a new one succeeds. No test reads the guide.
