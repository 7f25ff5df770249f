# W732: two ditto marks in one row paid the reference as the amount

- **Found by** an independent check of the fix for [W621](w621-stray-quotes-splice-rows.md), on real processes.
- **Symptom.** With two ignored columns, `p2,A,B,",",2.00,1002` paid 1002.00, also with 7ebecb2.
- **Cause.** The two quotes form one field that holds a separator, and a row may leave out its last fields.
- **Fix.** A row is refused if a field begins and ends with the separator, and the row lacks at least as many fields as that one has separators.
- **Cost.** A short row with such a value needs its empty fields. Quotes around ordinary text, as in `"Smith, J."`, still count as deliberate.
- **Test.** `TestDittoMarksDoNotShiftTheColumnsOfARow`.
