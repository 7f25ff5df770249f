# W251: a misread ID paid again (narrowed)

- **Found by** a review of the journal. It was a stated limit of [W40](w40-misread-id-pays-again.md).
- **Symptom.** An earlier release garbled an ID in concatenated XML documents. `submit` sent the payment again if the ID had both non-ASCII bytes and a non-ASCII character reference, or if the file was split since.
- **Cause.** The earlier conversion changed bytes and left references alone, but the XML decoder delivers both as the same characters. A split file no longer has the declarations that garbled it.
- **Fix.** The earlier conversions are repeated on the raw bytes of the element, and references are resolved afterwards. That also covers a return whose ID derives from `MsgId`.
  Each conversion lengthens an ID, so few leave a valid one. `submit` looks up all of them, for omitted documents in Windows-1252, which includes ISO-8859-1, and in the file's own encoding.
- **Cost.** In a cluster that began before version 4, a third pass over an XML file with non-ASCII IDs, and about four lookups for each such ID, or eight in another encoding.
- **Left open at first** for a split file whose omitted documents had a third encoding or several, and for a token without `read-own`.
  The file is then, byte for byte, an ordinary new one, and only the saved IDs differ. Four conversions out of 37 encodings make 1.9 million lookups for each ID. Refusing a token that can only pay would stop ordinary files.
- **Failed attempt.** With candidates for every single-byte encoding, the test's third encoding was found, but its token without `read-own` still paid twice, and mixed encodings stay uncovered.
  The ID `MÄRZ` then took 98 lookups, which by the figure below makes about five minutes for an ordinary file of 10,000 such IDs. It was not kept.
- **Tests.** `TestMisreadIDIsFoundWithCharacterReferencesAndAfterASplit`, `TestCorrectlyReadIDIsNoMisreadID`.

**Independent check.** After 7ebecb2 had paid concatenated documents, `submit` refused the ID with a character reference and the split file, before and after the upgrade. On two cores, 10,000 non-ASCII IDs took 13 s in place of 0.4 s, and 2 s with a token that can only pay.

## No exact fix exists

The release did not store the ID. We ran `submit` of v0.3.0 against a mock gateway on two files. Each had a first document in ISO-8859-8
and a second in UTF-8, whose ID was `MÄRZ` in one file and `MÖRZ` in the other. Both requests were identical, with the ID `M`, two U+FFFD and `RZ`.
So both histories leave the same ledger and outbox. Now the split document with `MÄRZ` arrives. After the first history it must repeat, and after the second
it must pay. No program can do both, with any scope or index.

A program could only refuse both. The gateway would need a further key for every saved non-ASCII ID, made of its ASCII characters, accounts and amount.
That key is equal for each month's `工资一月` and `工资二月` of one employee, so it would stop valid payments for good, in order to guard a file that was paid
by v0.3.0 or earlier, had concatenated documents in mixed encodings, was split afterwards, and is submitted again. We did not build it.

**The step that avoids it.** Before submitting a part of an XML file that v0.3.0 or earlier has paid, compare its non-ASCII IDs with `viewsync export payments`.
The unsplit file is always detected.

## The gateway's own comparison

The lookups were too slow, and needed a scope, only because they crossed HTTP. The paying gateway now probes its outbox for the spellings itself, for every encoding that a document can declare, applied once or
repeatedly. It refuses the payment as `duplicate_id` if one of them is saved with the same accounts, amount and date. A refusal is no exact answer, but it pays nothing. It needs an ID that v0.3.0 really garbled, so
it does not stop a monthly series of correctly saved IDs.

**Cost.** Only in a cluster that began before version 4, and only for a payment from a pacs.008 with a non-ASCII ID. `MÄRZ-2027-17` has 116 spellings, which take 0.14 ms to list, and one probe each.

That left a split file whose declarations named two or more encodings other than UTF-8, an ID with a character reference, and a return. Each further encoding multiplies the spellings by about 35.

## Searching from the saved IDs

The spellings are too many, but the saved IDs are few. Once in each term, the first payment or return with a non-ASCII ID starts a scan of the outbox's records from before protocol version 5, and waits for it.
The gateway keeps their non-ASCII IDs by amount. Only for one with the same amount and with the same accounts and date, or the same original, does it search for a chain of conversions, under any choice of character references.
The saved ID must be garbled (H3821), and its length bounds that search. After 50,000 spellings it refuses.

**Cost.** Only in a cluster that began before version 4: that scan, and memory for those IDs.

**What remains.** If `submit` of v0.3.0 or earlier has sent the file after the activation of version 5, only one encoding is covered, without character references. The same holds for a predecessor's garbled IDs.

**Tests.** `internal/gateway/misread_test.go`, whose mixed encodings were expected to fail. That ID is now saved under version 1, as the release that garbled it would have done.
`TestIDThatTwoEncodingsGarbledAtALaterGatewayDoesNotPayAgain` has the original case, and passes because no epoch of its cluster shows version 5.
`TestIDThatTwoEncodingsGarbledAfterTheScanDoesNotPayAgain` is the expected failure of what remains.

## An independent review of the argument

It holds for an exact answer. What remains is not covered by it, since the refusal that is used for earlier records would work for both cases. One needs a scan of the records of version 5 and later, which are unbounded, and the other a scan of each
predecessor's index. Both are fixes that are left, for a file that `submit` of v0.3.0 or earlier has paid.

## Predecessors and later records

**Fix.** The gateway now also probes the indexes of its member's predecessors for the spellings, and a pacs.008 that shows its own misreading is compared with them too. The cost is one more probe of each spelling in each index.
Test: `TestIDThatAPredecessorSavedGarbledDoesNotPayAgain`.

**The later records can exist.** On four real replicas that v0.3.0 had started, its `submit` still paid a file under protocol version 6, although the manual has the operator replace it. That of v0.2.0 and v0.1.0 refused that cluster's file.

**Failed attempt.** A scan of the whole outbox took 0.68 s of CPU time for 2 million cached records. At that rate, a window of 7 days at 1,000 payments a second takes 3.4 minutes, and a restored outbox must first be downloaded.
Every payment from a file with a non-ASCII ID would wait that long after each change of the paying gateway, for ever. Without the wait, the resent file that starts the scan pays before it ends. A key for such IDs in the outbox's index
would be missing from each record that v0.5.0 has indexed. A predecessor's index of undated payments has its early records last, so its scan has the same cost. None of these was kept.
