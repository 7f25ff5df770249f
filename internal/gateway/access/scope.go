// Package access holds the bearer tokens of a gateway, their scopes and the access log.
package access

import (
	"fmt"
	"slices"
)

// Scope is a permission of a token.
type Scope string

// The scopes. docs/operating/tokens.md lists the endpoints of each.
const (
	// ScopePay moves money between accounts. It never changes the sum of all balances.
	ScopePay Scope = "pay"
	// ScopeLiquidity moves money into and out of the ledger, if the member is the settlement agent.
	// No other scope includes it.
	ScopeLiquidity Scope = "liquidity"
	// ScopeReadOwn reads the member's accounts and the payments that it sent or received.
	ScopeReadOwn Scope = "read-own"
	// ScopeReadAll includes ScopeReadOwn, and reads the payments of every member.
	ScopeReadAll Scope = "read-all"
	// ScopeMonitor reads the gateway's status and metrics.
	ScopeMonitor Scope = "monitor"
	// ScopeAdminister includes ScopeMonitor, and opens, blocks and closes accounts.
	ScopeAdminister Scope = "administer"
	// ScopeAny is held by every token, and cannot be granted.
	ScopeAny Scope = "any"
)

var grantableScopes = []Scope{ScopePay, ScopeLiquidity, ScopeReadOwn, ScopeReadAll, ScopeMonitor, ScopeAdminister}

func validateScopes(scopes []Scope) error {
	if len(scopes) == 0 || slices.ContainsFunc(scopes, func(scope Scope) bool { return !slices.Contains(grantableScopes, scope) }) {
		return fmt.Errorf("the scopes are %.20q, expected one or more of %q", scopes, grantableScopes)
	}
	return nil
}
