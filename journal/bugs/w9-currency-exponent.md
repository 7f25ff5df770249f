# W9: a currency without its exponent paid 100 times the amount

**Found by** an independent test of the clients.

**How it showed.** `Currency{Code: "EUR"}` sent 1250 minor units as "1250".

**Cause.** The client formats amounts with the exponent, and the gateway sees only the code.

**Fix.** `paymentclient.New` refuses an exponent other than that of ISO 4217, from which set-up takes the cluster's.

**Rejected.** Filling in the exponent would silently divide the amounts of a program that relied on whole euros.

**Elsewhere.** `Open` and the commands take the currency from the cluster file.

**Tests.** `TestCurrencyNeedsItsExponent`.

**Independent check.** The change was read and its reproduction rerun, with no find. No existing test changed.
