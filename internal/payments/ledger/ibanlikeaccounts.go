package ledger

import "mirova.example/viewsync/payment"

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

// queryIBANLikeAccounts first indexes the accounts that were opened since its last call.
func (ledger *Ledger) queryIBANLikeAccounts(bankCode string) []byte {
	index := &ledger.state.ibanLikeAccounts
	if index.digests == nil {
		index.digests = map[string][]payment.AccountDigest{}
	}
	accountCount := ledger.table.accountCount
	chunks := make([][]ibanLikeAccount, countPages(accountCount-index.scannedCount, recordsPerPage))
	_ = runTasks(len(chunks), func(chunk int) error {
		first := index.scannedCount + chunk*recordsPerPage
		chunks[chunk] = ledger.scanIBANLikeAccounts(first, min(first+recordsPerPage, accountCount))
		return nil
	})
	for _, chunk := range chunks {
		for _, account := range chunk {
			if digests := index.digests[account.bankCode]; len(digests) < payment.MaxIBANLikeAccounts {
				index.digests[account.bankCode] = append(digests, account.digest)
			}
		}
	}
	index.scannedCount = accountCount
	return payment.EncodeIBANLikeAccounts(index.digests[bankCode])
}

func (ledger *Ledger) scanIBANLikeAccounts(first, end int) (found []ibanLikeAccount) {
	for account := first; account < end; account++ {
		id := payment.NormalizeAccountID(string(ledger.table.records.getRecord(account).getID()))
		if bankCode, isIBANLike := payment.FindMistypedBankCode(id); isIBANLike {
			found = append(found, ibanLikeAccount{bankCode, payment.NewAccountDigest(id)})
		}
	}
	return found
}
