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

// ListMemberSettings returns each acceptance mode other than the default, and then each settlement account.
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
		if use.IsMapped {
			settings = append(settings, MemberSetting{
				Member:            ledger.getAccountOwner(use.SettlementAccount),
				BankCode:          string(bytes.TrimRight(use.Code[:], "\x00")),
				SettlementAccount: string(ledger.table.records.getRecord(int(use.SettlementAccount)).getID()),
			})
		}
	}
	return settings
}
