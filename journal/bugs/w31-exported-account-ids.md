# Exported account IDs that a successor cluster changed or refused

An independent test of the operator's tools followed the runbook's recovery. An ID that ended in spaces became another account. The ID `1.2E+11`, which any member
can open, made `init` refuse the export.

The reader applied its repairs and guards for spreadsheets to a file that the program itself had written. It now recognizes the export's header and keeps spaces, as it does for an export of
payments. An exported account named `Total` is no longer taken for a sum. Earlier exports have another header, so existing genesis hashes stay.

Dropping the check for rounded IDs would have been simpler, but operators edit an export to renumber members. The export marks a genuine such ID with an apostrophe instead.

Two spellings of one IBAN, or wrong check digits, from protocol version 1 are still refused by line: a new cluster cannot hold them.

`TestExportedAccountsAreReadUnchanged` fails without the fix.

**Independent check.** Of nine unusual IDs, eight reached a successor cluster unchanged. One [lost its U+FEFF](w41-mark-in-an-exported-id.md).
