# W23: long remittance text was cut off by default

**Found by** a review of the documents.

**How it showed.** A payment settled with 123 characters of its text, and the payer learned of it afterwards.

**Cause.** Shortening was the only behavior.

**Fix.** Such a file is refused before anything is sent. `--shorten-references` gives the earlier bytes, so a file that was submitted before still repeats.

**Cost.** Scripts that submit such files need the flag. Structured remittance information is still accepted and counted, since many ordinary messages have it.

**Tests.** `TestLongRemittanceInformationIsShortenedAndStaysDistinct`.

**Independent check.** The change was read, with no find. The changed test keeps its assertions behind the flag, and adds the refusal.
