package api

import (
	"errors"
	"net/http"

	"mirova.example/viewsync/internal/protocol"
)

// MembersPath is the path of the list of members.
const MembersPath = "/v1/members"

// Member describes one member to the others.
type Member struct {
	ID   protocol.MemberID `json:"id"`
	Name string            `json:"name"`
	// Active is false once the member has left the cluster.
	Active bool `json:"active"`
	// BankCodes holds, in order, the codes under which every IBAN is the member's.
	BankCodes []string `json:"bank_codes"`
	// MappedBankCodes holds those of BankCodes that have a settlement account.
	MappedBankCodes []string `json:"mapped_bank_codes"`
}

// Members lists every member, past and present, in order.
type Members struct {
	Members []Member `json:"members"`
}

// NewMembersRequest returns the request that lists the members.
func NewMembersRequest(members *Members) *Request {
	request := &Request{Method: http.MethodGet, Path: MembersPath, Result: members}
	request.MatchResult = func() error {
		if len(members.Members) == 0 {
			return errors.New("it lists no member")
		}
		return nil
	}
	return request
}
