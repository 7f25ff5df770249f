package bench

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"

	"mirova.example/viewsync/payment"
)

const (
	// One payment in rejectionPeriod is rejected, for each of the ledger's four reasons equally.
	rejectionPeriod = 20
	// maxAmount is small beside a generated balance, so that valid payments never lack funds.
	maxAmount = 100
	// instructionCapacity fits an instruction between generated accounts, which has 100 bytes.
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
	value := math.Exp(math.Log(z.offset+z.scaling*random.Float64()) / z.exponent)
	return max(0, min(int(value-0.5), z.count-1))
}

// workload is the distribution of payments. It is immutable.
type workload struct {
	accounts *accounts
	ranks    []zipf
	// creditorLimits holds the cumulative shares of the members. Creditors are as skewed as debtors,
	// so balances do not drift.
	creditorLimits []float64
	// runID makes payment IDs differ between runs with one seed.
	runID uint32
}

func newWorkload(a *accounts, skew float64) (*workload, error) {
	w := &workload{accounts: a, runID: rand.Uint32()}
	hasAccounts := make([]bool, len(a.counts))
	for member, count := range a.counts {
		hasAccounts[member] = count > 0
		w.ranks = append(w.ranks, newZipf(count, skew))
	}
	shares, err := getMemberShares(hasAccounts, skew)
	w.creditorLimits = accumulateShares(shares)
	return w, err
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
}

// isMetBy checks an encoded result. The balances of a genesis file are arbitrary, so there a valid
// payment may also lack funds.
func (w *workload) isMetBy(expected expectation, encoded []byte) bool {
	actual, err := payment.DecodeResult(encoded)
	switch {
	case err != nil:
		return false
	case expected.reason != payment.ReasonNone:
		return actual == payment.Result{Reason: expected.reason}
	}
	return actual == payment.Result{CreditorMember: int(expected.creditorMember)} ||
		w.accounts.ids != nil && actual.Reason == payment.ReasonInsufficientFunds
}

// paymentSource generates the payments of one session.
type paymentSource struct {
	*workload
	member       int
	sessionIndex uint32
	paymentCount uint32
	random       *rand.Rand
	text         []byte
}

func (w *workload) newSource(member, sessionIndex int, seed uint64) *paymentSource {
	return &paymentSource{
		workload: w, member: member, sessionIndex: uint32(sessionIndex), random: rand.New(rand.NewPCG(seed, uint64(sessionIndex))),
	}
}

func (s *paymentSource) generateRequest(size int) (instructions [][]byte, expectations []expectation, err error) {
	instructions, expectations = make([][]byte, size), make([]expectation, size)
	buffer := make([]byte, 0, size*instructionCapacity)
	for index := range instructions {
		var transfer payment.Transfer
		transfer, expectations[index] = s.generateTransfer()
		start := len(buffer)
		if buffer, err = payment.AppendTransfer(buffer, transfer); err != nil {
			return nil, nil, err
		}
		instructions[index] = buffer[start:]
	}
	return instructions, expectations, nil
}

func (s *paymentSource) generateTransfer() (payment.Transfer, expectation) {
	creditorMember := selectByShare(s.creditorLimits, 1-s.random.Float64())
	debtorMember, amount := s.member, 1+s.random.Int64N(maxAmount)
	expected := expectation{creditorMember: uint16(creditorMember)}
	if draw := s.random.IntN(rejectionPeriod * len(rejectionReasons)); draw < len(rejectionReasons) {
		expected.reason = rejectionReasons[draw]
	}
	switch expected.reason {
	case payment.ReasonInvalidAmount:
		amount = 0
	case payment.ReasonInsufficientFunds:
		amount = math.MaxInt64
	case payment.ReasonNotAuthorized:
		if debtorMember = s.findOtherMember(); debtorMember == s.member {
			expected.reason = payment.ReasonNone
		}
	default:
	}

	// The four text fields share one allocation.
	s.paymentCount++
	text := appendHex(appendHex(appendHex(s.text[:0], s.runID), s.sessionIndex), s.paymentCount)
	debtorOffset := len(text)
	text = s.appendAccountID(text, debtorMember)
	creditorOffset := len(text)
	if expected.reason == payment.ReasonUnknownAccount {
		text = appendUnknownID(text, uint64(s.random.Uint32()))
	} else {
		text = s.appendAccountID(text, creditorMember)
	}
	referenceOffset := len(text)
	s.text = appendHex(appendHex(append(text, "INV "...), s.random.Uint32()), s.random.Uint32())
	fields := string(s.text)
	return payment.Transfer{
		ID: fields[:debtorOffset], Debtor: fields[debtorOffset:creditorOffset], Creditor: fields[creditorOffset:referenceOffset],
		Amount: amount, Reference: fields[referenceOffset:],
	}, expected
}

func (s *paymentSource) appendAccountID(buffer []byte, member int) []byte {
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

func appendHex(buffer []byte, value uint32) []byte {
	var encoded [4]byte
	binary.BigEndian.PutUint32(encoded[:], value)
	return hex.AppendEncode(buffer, encoded[:])
}
