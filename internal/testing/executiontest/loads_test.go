package executiontest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var (
	firstDay = payment.GetDate(startTime)
	// fullDay is the last closed day, which has a flow between all pairs of members.
	fullDay = firstDay + dayCount - 4

	// transferLoad is the unit of cost: dated and recorded payments between uniformly chosen accounts.
	transferLoad = newInstructionLoad("transfer", true, func(d *driver, index int) []byte { return d.encodeTransfer(0, index%leaver, index) })
)

func (d *driver) encodeTransfer(payer, payee, seed int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	return d.requireEncoding(payment.AppendTransfer(nil, payment.Transfer{
		ID: fmt.Sprintf("8a562c67-ca16-48ba-b074-%012x", seed), Amount: 100_000, Date: payment.GetDate(d.time), Reference: "Invoice 2027-000123",
		Debtor: d.getAccountID(payer, random.IntN(accountsPerMember)), Creditor: d.getAccountID(payee, random.IntN(accountsPerMember)),
	}))
}

// encodeLiquidity returns a funding or defunding of an account of member 0.
func (d *driver) encodeLiquidity(purpose payment.Purpose, id int) []byte {
	transfer := payment.Transfer{ID: fmt.Sprint("f", id), UETR: fmt.Sprintf("8a562c67-ca16-48ba-b074-%012x", uint32(id)), Amount: 1, Purpose: purpose, Creditor: d.getAccountID(0, 0)}
	if purpose == payment.PurposeDefunding {
		transfer.Debtor, transfer.Creditor = transfer.Creditor, ""
	}
	return d.requireEncoding(payment.AppendTransfer(nil, transfer))
}

func (d *driver) encodeReturn(payer, payee int) []byte {
	return d.requireEncoding(payment.AppendTransfer(nil, payment.Transfer{
		ID: "r", Amount: 1, Debtor: d.getAccountID(payer, 0), Creditor: d.getAccountID(payee, 0), HasCreditorMember: true, CreditorMember: payee,
		Purpose: payment.PurposeReturn, Original: payment.Original{Sequence: uint64(d.sequence), Amount: 1, ID: "p"},
	}))
}

func (d *driver) newFullRequest(requestIndex int, encode func(d *driver, index int) []byte) protocol.Request {
	instructions := make([][]byte, protocol.MaxRequestInstructions)
	for index := range instructions {
		instructions[index] = encode(d, requestIndex*len(instructions)+index)
	}
	return d.newExecution(0, instructions...)
}

func newInstructionLoad(name string, mustSucceed bool, encode func(d *driver, index int) []byte) load {
	hasSucceeded := func(reply *protocol.Reply) bool {
		encoded, _, _ := protocol.CutItem(reply.Results)
		result, err := payment.DecodeResult(encoded)
		return err == nil && (!mustSucceed || result.Reason == payment.ReasonNone)
	}
	return load{"instruction/" + name, func(d *driver) (int, func()) {
		return d.fillQuotas(1, hasSucceeded, func(index int) []protocol.Request { return []protocol.Request{d.newFullRequest(index, encode)} })
	}}
}

// listShortestInstructions finds one of every kind whose arguments may be any digits, so that a new kind is measured too.
func listShortestInstructions() (instructions [][]byte) {
	const kindCount, maxArgumentSize = 0x40, 128
	for kind := range byte(kindCount) {
		for size := range maxArgumentSize {
			if encoded := append([]byte{kind}, bytes.Repeat([]byte{'0'}, size)...); new(payment.Instruction).Decode(encoded) == nil {
				instructions = append(instructions, encoded)
				break
			}
		}
	}
	return instructions
}

func listInstructionLoads() []load {
	setStatus := func(d *driver, account int, status payment.AccountStatus) []byte {
		return d.requireEncoding(payment.AppendSetStatus(nil, fmt.Sprint(account), status))
	}
	openAccount := func(d *driver, index int) []byte {
		return d.requireEncoding(payment.AppendOpenAccount(nil, fmt.Sprint(index)))
	}
	statusLoad := newInstructionLoad("set status", true, func(d *driver, index int) []byte { return setStatus(d, 50_000, payment.AccountStatus(1+index%2)) })
	loads := []load{
		transferLoad,
		newInstructionLoad("empty", false, func(*driver, int) []byte { return nil }),
		newInstructionLoad("funding", true, func(d *driver, index int) []byte { return d.encodeLiquidity(payment.PurposeFunding, index+1) }),
		newInstructionLoad("defunding with held IDs", true, func(d *driver, index int) []byte { return d.encodeLiquidity(payment.PurposeDefunding, -index) }),
		newInstructionLoad("return", true, func(d *driver, _ int) []byte { return d.encodeReturn(0, 1) }),
		newInstructionLoad("open account", true, openAccount),
		newInstructionLoad("read balance", true, func(d *driver, index int) []byte {
			return d.requireEncoding(payment.AppendReadBalance(nil, strings.ToLower(d.getAccountID(0, index*7919%accountsPerMember))))
		}),
		newInstructionLoad("claim", true, func(_ *driver, index int) []byte { return payment.AppendClaim(nil, uint64(index+1), nil) }),
		newInstructionLoad("read partition after each transfer", true, func(d *driver, index int) []byte {
			if index%2 == 0 {
				return d.encodeTransfer(0, 1, index)
			}
			return payment.AppendReadPartition(nil, payment.GetDate(d.time))
		}),
		newInstructionLoad("read full day", true, func(*driver, int) []byte { return payment.AppendReadDay(nil, fullDay) }),
		newInstructionLoad("read open day", true, func(*driver, int) []byte { return payment.AppendReadDay(nil, payment.CurrentDay) }),
		newInstructionLoad("read every day", true, func(_ *driver, index int) []byte {
			return payment.AppendReadDay(nil, firstDay+payment.Date(index%dayCount))
		}),
		newInstructionLoad("find day", true, func(_ *driver, index int) []byte { return payment.AppendFindDay(nil, uint64(index*7919%dayCount)) }),
		{statusLoad.name, func(d *driver) (int, func()) {
			// The changed account is near the start of a page of 65,536 blocked ones.
			for index := range 120 {
				d.executeBlock(nil, d.newFullRequest(index, openAccount),
					d.newFullRequest(index, func(d *driver, index int) []byte { return setStatus(d, index, payment.AccountBlocked) }))
			}
			return statusLoad.prepare(d)
		}},
	}
	for _, encoded := range listShortestInstructions() {
		loads = append(loads, newInstructionLoad(fmt.Sprint("shortest of kind ", encoded[0]), false, func(*driver, int) []byte { return encoded }))
	}
	return loads
}

// newSessionLoad first gives member 0 all of its sessions, and fills its reply cache evenly from them.
func newSessionLoad(name string, newRequest func(d *driver, index uint64) protocol.Request) load {
	return load{"session/" + name, func(d *driver) (int, func()) {
		var requests []protocol.Request
		for session := uint64(2); session <= execution.MaxSessionsPerKey; session++ {
			requests = append(requests, newRegistration(protocol.RequestOpen, sessionID{0, session}))
		}
		for index := range uint64(execution.MaxCachedBytesPerKey / execution.CachedReplyOverhead) {
			requests = append(requests, d.newRequest(protocol.RequestExecute, getOpenSession(index)))
		}
		d.executeBlock(nil, requests...)
		return d.fillQuotas(1, nil, func(index int) []protocol.Request { return []protocol.Request{newRequest(d, uint64(index))} })
	}}
}

func getOpenSession(index uint64) sessionID {
	return sessionID{0, 1 + index%execution.MaxSessionsPerKey}
}

func listSessionLoads() []load {
	getNewSession := func(index uint64) sessionID { return sessionID{0, execution.MaxSessionsPerKey + 1 + index} }
	return []load{
		newSessionLoad("open", func(_ *driver, index uint64) protocol.Request {
			return newRegistration(protocol.RequestOpen, getNewSession(index))
		}),
		newSessionLoad("fence", func(_ *driver, index uint64) protocol.Request {
			return newRegistration(protocol.RequestFence, getNewSession(index))
		}),
		newSessionLoad("close", func(d *driver, index uint64) protocol.Request {
			return d.newRequest(protocol.RequestClose, getOpenSession(index))
		}),
		newSessionLoad("empty request", func(d *driver, index uint64) protocol.Request {
			return d.newRequest(protocol.RequestExecute, getOpenSession(index))
		}),
		newSessionLoad("repeated request", func(d *driver, index uint64) protocol.Request {
			d.lastNumbers[getOpenSession(index)]--
			return d.newRequest(protocol.RequestExecute, getOpenSession(index))
		}),
		newSessionLoad("large replies that evict small ones", func(d *driver, _ uint64) protocol.Request {
			return d.newFullRequest(0, func(*driver, int) []byte { return payment.AppendReadPartition(nil, fullDay) })
		}),
	}
}

func newAnnouncement(member, port int) governance.Action {
	entry := protocol.Member{PeerAddress: fmt.Sprint("peer:", port), ClientAddress: "client:1"}
	return governance.Action{Change: &governance.Change{Kind: governance.KindAnnounce, Member: protocol.MemberID(member), Entry: entry}, Lifetime: governance.MaxLifetime}
}

// newKeyChange returns a change with three keys that follow from seed, and their signers.
func newKeyChange(kind governance.Kind, member, seed int) (_ governance.Action, signers []signing.Signer) {
	var keys []signing.PublicKey
	for index := range byte(3) {
		key := signing.NewPrivateKey([32]byte{index, 1, byte(seed), byte(seed >> 8)})
		keys, signers = append(keys, key.PublicKey()), append(signers, key)
	}
	action := newAnnouncement(member, 1)
	action.Change.Kind, action.Change.Entry.Name, action.Change.Entry.ReplicaKey, action.Change.ClientKeys = kind, "joiner", keys[0], keys[1:]
	return action, signers
}

// newGovernanceLoad sends full quotas of actions, of which the rate limit refuses all but the first.
func newGovernanceLoad(name string, senderCount int, expected governance.Refusal, newRequests func(d *driver, index int) []protocol.Request) load {
	return load{"governance/" + name, func(d *driver) (int, func()) {
		return d.fillQuotas(senderCount, func(reply *protocol.Reply) bool { return d.decodeActionResult(reply).Refusal == expected },
			func(index int) []protocol.Request { return newRequests(d, index) })
	}}
}

func listGovernanceLoads() []load {
	const quorum = 20
	newActionLoad := func(name string, expected governance.Refusal, newRequest func(d *driver, index int) protocol.Request) load {
		return newGovernanceLoad(name, 1, expected, func(d *driver, index int) []protocol.Request { return []protocol.Request{newRequest(d, index)} })
	}
	newParameterChange := func(index int) governance.Action {
		return newProposal(governance.KindParameter, fmt.Sprint("checkpoint_blocks ", 1+index))
	}
	loads := []load{
		newActionLoad("malformed", governance.RefusalMalformed, func(d *driver, _ int) protocol.Request {
			return d.newRequest(protocol.RequestGovern, sessionID{0, 1}, nil)
		}),
		// From version 6 on, no rate limit applies to the check of its first signature.
		newActionLoad("unauthorized rotation", governance.RefusalUnauthorized, func(d *driver, _ int) protocol.Request {
			signature := signing.NewPrivateKey([32]byte{1}).Sign(signing.Digest{})
			change := &governance.Change{Kind: governance.KindRotate, ClientKeys: make([]signing.PublicKey, 2)}
			action := &governance.Action{Change: change, Signatures: slices.Repeat([]protocol.Signature{signature}, 4)}
			return d.newRequest(protocol.RequestGovern, sessionID{0, 1}, protocol.Encode(action))
		}),
		newActionLoad("approve", governance.RefusalNone, func(d *driver, _ int) protocol.Request {
			return d.newAction(0, newProposal(governance.KindMotion, fmt.Sprintf(closeTimeMotion, 16, 59)))
		}),
		newActionLoad("propose parameter", governance.RefusalNone, func(d *driver, index int) protocol.Request { return d.newAction(0, newParameterChange(index)) }),
		newActionLoad("propose suspension", governance.RefusalNone, func(d *driver, index int) protocol.Request {
			return d.newAction(0, newProposal(governance.KindSuspend, fmt.Sprint(index)))
		}),
		newActionLoad("propose joiner", governance.RefusalNone, func(d *driver, index int) protocol.Request { return d.newAction(0, d.newAdmission(index)) }),
		newActionLoad("announce", governance.RefusalNone, func(d *driver, index int) protocol.Request { return d.newAction(0, newAnnouncement(0, index)) }),
		// With this many keys a rotation takes a vote, but its signatures are checked first.
		newActionLoad("rotate", governance.RefusalInvalid, func(d *driver, index int) protocol.Request {
			action, signers := newKeyChange(governance.KindRotate, 0, index)
			return d.newAction(0, action, signers...)
		}),
		newGovernanceLoad("decide parameter", quorum, governance.RefusalNone, func(d *driver, index int) []protocol.Request { return d.newVote(newParameterChange(index)) }),
	}
	for _, usage := range ledger.ListMotionUsages() {
		loads = append(loads, newGovernanceLoad("decide "+strings.Fields(usage)[0], quorum, governance.RefusalNone, func(d *driver, index int) []protocol.Request {
			return d.newVote(newProposal(governance.KindMotion, fillMotion(usage, index+1, leaver)))
		}))
	}
	return loads
}

func (d *driver) newAdmission(seed int) governance.Action {
	action, signers := newKeyChange(governance.KindAddObserver, 0, seed)
	if d.GetCommittee().Version > protocol.Version2 {
		for _, signer := range signers {
			keys := slices.Insert(slices.Clone(action.Change.ClientKeys), 0, action.Change.Entry.ReplicaKey)
			action.Signatures = append(action.Signatures, signer.Sign(protocol.GetPossessionStatement(keys)))
		}
	}
	return action
}

// fillMotion replaces the placeholders of usage. Consecutive values of index give different motions.
func fillMotion(usage string, index, leaver int) string {
	member, count := fmt.Sprint(index%3), fmt.Sprint(1+index%50)
	return strings.NewReplacer(
		"MEMBER|none", member, "MEMBER", member, "LEAVER", fmt.Sprint(leaver), "COUNT", count, "DAYS", count, "CODE", "GBNWBK",
		"HH:MM", fmt.Sprintf("%02d:30", 13+index%10), "ZONE_RULE", "CET-1CEST,M3.5.0,M10.5.0/3", "on|off", []string{"on", "off"}[index%2],
	).Replace(usage)
}

// newQueryLoad repeats a query until it has used a quota.
func newQueryLoad(name string, baseWeight int, sendQuery func(*driver) ([]byte, error)) load {
	return load{"query/" + name, func(d *driver) (int, func()) {
		answer, err := sendQuery(d)
		require.NoError(d, err)
		count := quotaWeight/(baseWeight+len(answer)) + 1
		return count * (baseWeight + len(answer)), func() {
			for range count {
				_, _ = sendQuery(d) // It has succeeded in this state.
			}
		}
	}}
}

func listQueryLoads() []load {
	newLedgerLoad := func(name string, query []byte) load {
		return newQueryLoad(name, queryWeight, func(d *driver) ([]byte, error) {
			answer, _, err := d.Query(0, query)
			return answer, err
		})
	}
	newReviewLoad := func(name string, change *governance.Change) load {
		return newQueryLoad(name, governanceQueryWeight, func(d *driver) ([]byte, error) {
			return d.QueryGovernance(0, protocol.Encode(&governance.Query{Change: change}))
		})
	}
	loads := []load{
		newLedgerLoad("full day", payment.AppendQueryDay(nil, fullDay)),
		newLedgerLoad("day without blocks", payment.AppendQueryDay(nil, fullDay+1)),
		newLedgerLoad("open day", payment.AppendQueryDay(nil, payment.CurrentDay)),
		newReviewLoad("list proposals", nil),
		newReviewLoad("review suspension", &governance.Change{Kind: governance.KindSuspend}),
	}
	for _, encoded := range listShortestInstructions() {
		loads = append(loads, newLedgerLoad(fmt.Sprint("shortest of kind ", encoded[0]), encoded))
	}
	return loads
}
