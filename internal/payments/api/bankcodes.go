package api

import (
	"fmt"
	"net/http"
	"net/url"

	"mirova.example/viewsync/payment"
)

// BankCodeRequest sets the account on which the IBANs under a bank code settle.
type BankCodeRequest struct {
	SettlementAccount string `json:"settlement_account"`
}

// BankCode is a bank code with its settlement account, which applies to every payment after Position.
type BankCode struct {
	Code              string `json:"code"`
	SettlementAccount string `json:"settlement_account"`
	Position
}

// GetBankCodePath returns the path of a bank code.
func GetBankCodePath(code string) string { return "/v1/bank-codes/" + url.PathEscape(code) }

// NewSettlementAccountChange returns the request that sets the settlement account of a bank code.
func NewSettlementAccountChange(code, accountID string, result *BankCode) *Request {
	request := &Request{Method: http.MethodPut, Path: GetBankCodePath(code), Body: BankCodeRequest{SettlementAccount: accountID}, Result: result, isSetting: true}
	request.MatchResult = func() error {
		if expected := payment.NormalizeAccountID(accountID); result.Code != code || result.SettlementAccount != expected {
			return fmt.Errorf("it maps %.40q to %.40q, expected %q to %q", result.Code, result.SettlementAccount, code, expected)
		}
		return nil
	}
	return request
}
