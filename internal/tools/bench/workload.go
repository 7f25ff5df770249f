package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/payment"
)

const (
	// One payment in rejectionPeriod is rejected, for each of the ledger's four reasons equally.
	rejectionPeriod = 20
	// Amounts are log-normal: medianAmount is in minor units, amountSigma is of the natural logarithm.
	medianAmount = 4000
	amountSigma  = 1.3
	// maxSmallAmount bounds a payment with a trial account, which therefore never lacks funds, and one
	// between accounts from a file.
	maxSmallAmount = 100
	// unbalancedShare of the payments go to any member, whether it sends or not.
	unbalancedShare = 0.01
	// instructionCapacity exceeds the mean size of an instruction.
	instructionCapacity = 104
)

var rejectionReasons = [...]payment.Reason{
	payment.ReasonInvalidAmount, payment.ReasonUnknownAccount, payment.ReasonNotAuthorized, payment.ReasonInsufficientFunds,
}

// zipf draws ranks from 0 to count-1 by inverting the continuous power law on [0.5, count+0.5). Unlike
// rand.Zipf it accepts any exponent from 0.
type zipf struct {
	count           int
	exponent        float64 // 1 - skew
	offset, scaling float64
}

func newZipf(count int, skew float64) zipf {
	z := zipf{count: count, exponent: 1 - skew}
	if math.Abs(z.exponent) < 1e-6 {
		z.exponent = 1e-6 // The limit at skew 1 is smooth.
	}
	z.offset = math.Pow(0.5, z.exponent)
	z.scaling = math.Pow(float64(count)+0.5, z.exponent) - z.offset
	return z
}

func (z *zipf) drawRank(random *rand.Rand) int {
	if z.exponent == 1 {
		return random.IntN(z.count)
	}
	value := math.Exp(math.Log(z.offset+z.scaling*random.Float64()) / z.exponent)
	return max(0, min(int(value-0.5), z.count-1))
}

// workload is the distribution of payments. It is immutable.
type workload struct {
	accounts *accounts
	ranks    []zipf
	// creditorLimits holds the cumulative shares of the members. A member receives as much as it sends,
	// so balances do not drift.
	creditorLimits []float64
	// idSeed is Options.IDSeed.
	idSeed uint64
}

func newWorkload(a *accounts, skew float64, plans []sessionPlan) (*workload, error) {
	w := &workload{accounts: a}
	hasAccounts := make([]bool, len(a.counts))
	for member, count := range a.counts {
		hasAccounts[member] = count > 0
		w.ranks = append(w.ranks, newZipf(count, skew))
	}
	shares, err := getMemberShares(hasAccounts, skew)
	if err != nil {
		return nil, err
	}
	for member := range shares {
		shares[member] *= unbalancedShare
	}
	for _, plan := range plans {
		shares[plan.member] += plan.share
	}
	w.creditorLimits = accumulateShares(shares)
	return w, nil
}

func accumulateShares(shares []float64) []float64 {
	limits := make([]float64, len(shares))
	total := 0.0
	for index, share := range shares {
		total += share
		limits[index] = total
	}
	return limits
}

// selectByShare maps fraction in (0, 1] to an index with a positive share.
func selectByShare(limits []float64, fraction float64) int {
	index, _ := slices.BinarySearch(limits, fraction*limits[len(limits)-1])
	return index
}

// expectation is the result that a payment must get.
type expectation struct {
	reason         payment.Reason
	creditorMember uint16
	debtorMember   uint16
	// mayLackFunds also allows insufficient_funds for a valid payment.
	mayLackFunds bool
	// mayTimeOut also allows each reason that satisfies isTimeout.
	mayTimeOut bool
}

// isMetBy checks an encoded result.
func (e expectation) isMetBy(encoded []byte) bool {
	actual, err := payment.DecodeResult(encoded)
	actual.IsUnfenced = false
	actual.Links = [2]payment.Link{}
	switch {
	case err != nil:
		return false
	case e.mayTimeOut && isTimeout(actual.Reason):
		return true
	case e.reason != payment.ReasonNone:
		return actual == payment.Result{Reason: e.reason}
	}
	return actual == payment.Result{CreditorMember: int(e.creditorMember)} ||
		e.mayLackFunds && actual == payment.Result{Reason: payment.ReasonInsufficientFunds}
}

// isMetAfterHandover checks the result of a payment one of whose accounts may be blocked or have any owner.
func (e expectation) isMetAfterHandover(encoded []byte, payer int, isHandedOver []atomic.Bool) bool {
	actual, err := payment.DecodeResult(encoded)
	mayOwnDebtor := e.reason == payment.ReasonNotAuthorized && (isHandedOver[payer].Load() || isHandedOver[e.debtorMember].Load())
	return err == nil && (mayOwnDebtor || isHandedOver[e.creditorMember].Load() && (actual.Reason == e.reason || actual.Reason == payment.ReasonAccountBlocked ||
		e.mayLackFunds && actual.Reason == payment.ReasonInsufficientFunds))
}

// paymentSource generates the payments of one session.
type paymentSource struct {
	*workload
	member int
	random *rand.Rand
	// idRandom does not depend on Options.Seed, so that payment IDs differ between runs.
	idRandom *rand.PCG
	text     []byte
}

func (w *workload) newSource(member, sessionIndex int, seed uint64) *paymentSource {
	return &paymentSource{
		workload: w,
		member:   member,
		random:   rand.New(rand.NewPCG(seed, uint64(sessionIndex))),
		idRandom: rand.NewPCG(cmp.Or(w.idSeed, rand.Uint64()), uint64(sessionIndex)),
	}
}

// transferLists holds the *[]payment.Transfer of answered requests. Their allocation was a fifth of the generator's CPU time.
var transferLists = sync.Pool{New: func() any { return new([]payment.Transfer) }}

// generateRequest returns transfers that the caller may put into transferLists.
func (s *paymentSource) generateRequest(size int) ([]payment.Transfer, []expectation) {
	transfers := slices.Grow((*transferLists.Get().(*[]payment.Transfer))[:0], size)[:size]
	expectations := make([]expectation, size)
	for index := range transfers {
		transfers[index], expectations[index] = s.generateTransfer()
	}
	return transfers, expectations
}

func encodeTransfers(transfers []payment.Transfer) (instructions [][]byte, err error) {
	instructions = make([][]byte, len(transfers))
	buffer := make([]byte, 0, len(transfers)*instructionCapacity)
	for index := range transfers {
		start := len(buffer)
		if buffer, err = payment.AppendTransfer(buffer, transfers[index]); err != nil {
			return nil, err
		}
		instructions[index] = buffer[start:]
	}
	return instructions, nil
}

func (s *paymentSource) generateTransfer() (payment.Transfer, expectation) {
	creditorMember := selectByShare(s.creditorLimits, 1-s.random.Float64())
	debtorMember := s.member
	expected := expectation{creditorMember: uint16(creditorMember)}
	if draw := s.random.IntN(rejectionPeriod * len(rejectionReasons)); draw < len(rejectionReasons) {
		expected.reason = rejectionReasons[draw]
	}
	if expected.reason == payment.ReasonNotAuthorized {
		if debtorMember = s.findOtherMember(); debtorMember == s.member {
			expected.reason = payment.ReasonNone
		}
	}

	expected.debtorMember = uint16(debtorMember)

	// The four text fields share one allocation.
	text := appendUUID(s.text[:0], s.idRandom)
	debtorOffset := len(text)
	text, isTrialDebtor := s.appendAccountID(text, debtorMember)
	creditorOffset, isTrialCreditor := len(text), false
	if expected.reason == payment.ReasonUnknownAccount {
		text = appendUnknownID(text, uint64(s.random.Uint32()))
	} else {
		text, isTrialCreditor = s.appendAccountID(text, creditorMember)
	}
	referenceOffset := len(text)
	s.text = appendReference(text, s.random)
	fields := string(s.text)
	expected.mayLackFunds = !isTrialDebtor
	return payment.Transfer{
		ID: fields[:debtorOffset], Debtor: fields[debtorOffset:creditorOffset], Creditor: fields[creditorOffset:referenceOffset],
		Amount: s.drawAmount(expected.reason, isTrialDebtor || isTrialCreditor || s.accounts.ids != nil), Reference: fields[referenceOffset:],
	}, expected
}

func (s *paymentSource) drawAmount(expected payment.Reason, isSmall bool) int64 {
	switch {
	case expected == payment.ReasonInvalidAmount:
		return 0
	case expected == payment.ReasonInsufficientFunds:
		return math.MaxInt64
	case isSmall:
		return 1 + s.random.Int64N(maxSmallAmount)
	}
	return 1 + int64(medianAmount*math.Exp(amountSigma*s.random.NormFloat64()))
}

func (s *paymentSource) appendAccountID(buffer []byte, member int) (extended []byte, isTrialAccount bool) {
	return s.accounts.appendID(buffer, member, s.ranks[member].drawRank(s.random))
}

// findOtherMember returns the next member that has an account, or s.member if there is none.
func (s *paymentSource) findOtherMember() int {
	for member := s.member; ; {
		if member = (member + 1) % len(s.accounts.counts); s.accounts.counts[member] > 0 {
			return member
		}
	}
}
