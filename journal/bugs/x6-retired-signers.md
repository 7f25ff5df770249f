# X6: a receipt that retired keys could have forged was accepted

**Found by** a review of the documents.

**How it showed.** `receipt verify` exited with 0 although it knew that the signers' keys were retired.

**Cause.** A later epoch only added a line of output.

**Fix.** The commands and `paymentclient` require f+1 signers whose keys are still those of voters in the latest known epoch. Day reports have the same check.

**Rejected.** Refusing every earlier epoch: an address announcement would void all receipts.

**Cost.** A receipt must be reissued once a signer has rotated its key, if the verifier knows that.

**Tests.** `TestOfflineVerifiersUseTheEpochsBesideTheClusterFile`, which asserted the old exit code and now asserts both cases.

**Independent check.** After three key rotations, an earlier receipt got exit code 3 and its reissue 0. The old test asserted the faulty exit code; the new one is stricter.
