package ledger

import (
	"bytes"

	"mirova.example/viewsync/payment"
)

// MemberSetting is a choice of a member that a list of accounts does not hold.
type MemberSetting struct {
	Member int
	// BankCode is mapped to SettlementAccount. If it is empty, the setting is Mode.
	BankCode, SettlementAccount string
	Mode                        payment.AcceptanceMode
}

// ListMemberSettings returns each acceptance mode other than the default, and then each settlement account. A replaced one
// that is under its code precedes the current one unless it is closed, since a new cluster accepts no other first mapping.
func (ledger *Ledger) ListMemberSettings() (settings []MemberSetting) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if ledger.state == nil {
		return nil
	}
	for member, own := range ledger.state.reservations.members {
		if own != nil && own.mode != payment.AcceptanceAutomatic {
			settings = append(settings, MemberSetting{Member: member, Mode: own.mode})
		}
	}
	for _, use := range ledger.state.bankCodes.listUses() {
		if !use.IsMapped {
			continue
		}
		if use.AccountCount > 0 && use.FirstAccount != use.SettlementAccount && !ledger.state.hasOnlyClosedAccount(use) {
			settings = append(settings, ledger.describeMapping(use.Code, use.FirstAccount))
		}
		settings = append(settings, ledger.describeMapping(use.Code, use.SettlementAccount))
	}
	return settings
}

func (ledger *Ledger) describeMapping(code paddedBankCode, account uint32) MemberSetting {
	return MemberSetting{
		Member:            ledger.getAccountOwner(account),
		BankCode:          string(bytes.TrimRight(code[:], "\x00")),
		SettlementAccount: string(ledger.table.records.getRecord(int(account)).getID()),
	}
}
