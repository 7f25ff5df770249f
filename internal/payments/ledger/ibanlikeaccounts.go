package ledger

import (
	"errors"
	"math"

	"mirova.example/viewsync/payment"
)

// Each window scans accounts for about 0.1 ms, so that a query finds few left. An ID that is not a correct IBAN takes
// otherIDScanCost times as long as one that is.
const scanCostPerWindow, otherIDScanCost = 4096, 16

// Execution waits for a query, so one scans for about 7 ms on four cores, in rounds of scanChunkCount parallel chunks.
const scanCostPerQuery, scanChunkCount, scanChunkSize = 1 << 20, 16, 4096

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
	found, end, _ := t.scanIBANLikeAccounts(x.scannedCount, t.accountCount, scanCostPerWindow)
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

var errScanIncomplete = errors.New("the replica is still listing the accounts whose IDs resemble an IBAN; repeat the query")

// queryIBANLikeAccounts first indexes further accounts on all cores, and fails if some remain after scanCostPerQuery.
func (ledger *Ledger) queryIBANLikeAccounts(bankCode string) ([]byte, error) {
	index, t := &ledger.state.ibanLikeAccounts, &ledger.table
	for cost := 0; index.scannedCount < t.accountCount; {
		if cost >= scanCostPerQuery {
			return nil, errScanIncomplete
		}
		var chunks [scanChunkCount][]ibanLikeAccount
		var costs [scanChunkCount]int
		_ = runTasks(scanChunkCount, func(chunk int) error {
			first := index.scannedCount + chunk*scanChunkSize
			chunks[chunk], _, costs[chunk] = t.scanIBANLikeAccounts(first, min(first+scanChunkSize, t.accountCount), math.MaxInt)
			return nil
		})
		for chunk := range chunks {
			index.addAccounts(chunks[chunk])
			cost += costs[chunk]
		}
		index.scannedCount = min(index.scannedCount+scanChunkCount*scanChunkSize, t.accountCount)
	}
	return payment.EncodeIBANLikeAccounts(index.digests[bankCode]), nil
}

// scanIBANLikeAccounts scans from first to end, or until it has spent maxCost. next is the first account that it has not scanned.
func (t *table) scanIBANLikeAccounts(first, end, maxCost int) (found []ibanLikeAccount, next, cost int) {
	for next = first; next < end && cost < maxCost; next++ {
		id := t.records.getRecord(next).getText()
		if payment.IsCorrectIBAN(id) {
			cost++
			continue
		}
		cost += otherIDScanCost
		id = payment.NormalizeAccountID(id)
		if bankCode, isIBANLike := payment.FindMistypedBankCode(id); isIBANLike {
			found = append(found, ibanLikeAccount{bankCode, payment.NewAccountDigest(id)})
		}
	}
	return found, next, cost
}
