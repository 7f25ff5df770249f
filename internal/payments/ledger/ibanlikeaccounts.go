package ledger

import "mirova.example/viewsync/payment"

// Each window scans accounts for about 0.1 ms, so that a query finds few left. An ID that is not a correct IBAN takes
// otherIDScanCost times as long as one that is.
const scanCostPerWindow, otherIDScanCost = 4096, 16

// ibanLikeIndex caches the responses to payment.AppendQueryIBANLikeAccounts. Snapshots omit it.
type ibanLikeIndex struct {
	// scannedCount accounts are indexed. An account is never removed, and its ID never changes.
	scannedCount int
	// digests is keyed by bank code. Each value is in the order of the accounts.
	digests map[string][]payment.AccountDigest
}

type ibanLikeAccount struct {
	bankCode string
	digest   payment.AccountDigest
}

// advanceScan indexes the next accounts of t. Only a ledger with a mapped bank code is ever queried by a gateway.
func (x *ibanLikeIndex) advanceScan(t *table) {
	found, end := t.scanIBANLikeAccounts(x.scannedCount, t.accountCount, scanCostPerWindow)
	x.addAccounts(found)
	x.scannedCount = end
}

func (x *ibanLikeIndex) addAccounts(accounts []ibanLikeAccount) {
	if x.digests == nil {
		x.digests = map[string][]payment.AccountDigest{}
	}
	for _, account := range accounts {
		if digests := x.digests[account.bankCode]; len(digests) < payment.MaxIBANLikeAccounts {
			x.digests[account.bankCode] = append(digests, account.digest)
		}
	}
}

// queryIBANLikeAccounts first indexes the remaining accounts on all cores.
func (ledger *Ledger) queryIBANLikeAccounts(bankCode string) []byte {
	index, t := &ledger.state.ibanLikeAccounts, &ledger.table
	chunks := make([][]ibanLikeAccount, countPages(t.accountCount-index.scannedCount, recordsPerPage))
	_ = runTasks(len(chunks), func(chunk int) error {
		first := index.scannedCount + chunk*recordsPerPage
		chunks[chunk], _ = t.scanIBANLikeAccounts(first, min(first+recordsPerPage, t.accountCount), recordsPerPage*otherIDScanCost)
		return nil
	})
	for _, chunk := range chunks {
		index.addAccounts(chunk)
	}
	index.scannedCount = t.accountCount
	return payment.EncodeIBANLikeAccounts(index.digests[bankCode])
}

// scanIBANLikeAccounts scans from first to end, or until it has spent maxCost. next is the first account that it has not scanned.
func (t *table) scanIBANLikeAccounts(first, end, maxCost int) (found []ibanLikeAccount, next int) {
	for next = first; next < end && maxCost > 0; next++ {
		id := t.records.getRecord(next).getText()
		if payment.IsCorrectIBAN(id) {
			maxCost--
			continue
		}
		maxCost -= otherIDScanCost
		id = payment.NormalizeAccountID(id)
		if bankCode, isIBANLike := payment.FindMistypedBankCode(id); isIBANLike {
			found = append(found, ibanLikeAccount{bankCode, payment.NewAccountDigest(id)})
		}
	}
	return found, next
}
