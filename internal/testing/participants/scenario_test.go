package participants

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/internal/tools/localgateways"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

var (
	replicaCount     = flag.Int("replicas", 4, "number of voters, of which f are Byzantine")
	participantCount = flag.Int("participants", 20, "number of participants, of which 30% are disconnected")
	paymentInterval  = flag.Duration("payment-interval", 200*time.Millisecond, "mean time between two payments of a participant")
	cutDuration      = flag.Duration("cut", 4*time.Second, "duration of the disconnection")
	dayLength        = flag.Duration("day-length", 3*time.Second, "length of a business day, in whole seconds")
	followsAll       = flag.Bool("follow-all", true, "follow every stream during the load; otherwise only those of the disconnected, which takes less CPU")
	seed             = flag.Uint64("seed", 1, "seed of the payments")
)

const (
	// recoveryPromise is the time in which a disconnected participant must pay again, and have a complete stream.
	recoveryPromise = 10 * time.Second
	// concurrentChecks bounds the participants whose statements or streams are checked at once.
	concurrentChecks = 32
)

// expectedPayment is a payment with the outcome that its payer was told.
type expectedPayment struct {
	payment.Transfer
	paymentclient.Outcome
	payer, payee int
	answerTime   time.Time
}

// member is one participant, with the clients of its gateway.
type member struct {
	id       int
	account  string
	payments *paymentclient.Client
	stream   *api.Client
	isCut    bool
	// stopStream is nil before startStream.
	stopStream context.CancelFunc

	mutex sync.Mutex
	// received lists what its incoming stream has delivered, and receiveTimes when.
	received     []*api.OrderedPayment
	receiveTimes []time.Time
	sent         []*expectedPayment
}

type scenario struct {
	*testing.T
	cluster *localcluster.Cluster
	proxy   *proxy
	members []*member
	// healTime is when the disconnection ended.
	healTime time.Time
}

func startScenario(t *testing.T) *scenario {
	options := config.NewInitOptions(*replicaCount)
	options.ParticipantCount, options.AccountCount = *participantCount, uint64(*replicaCount+*participantCount)
	require.NoError(t, ledgerconfig.SelectShortDays(&options.ClusterOptions, *dayLength, time.Now()))
	cluster, err := localcluster.CreateTemporary(options, localcluster.Options{Command: getReplicaCommand(*replicaCount)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(cluster.CheckProcesses(), cluster.Remove())) })
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	_, err = cluster.WaitForView(t.Context(), 1)
	require.NoError(t, err)

	s := &scenario{T: t, cluster: cluster.Cluster}
	var proxyAddresses []string
	s.proxy, proxyAddresses = startProxy(t, cluster.Config)
	gateways, err := localgateways.Start(cluster.Directory, cluster.Config, getGatewayCommand(cluster.Directory, proxyAddresses), t.Output())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, gateways.Close()) })
	for index, participant := range cluster.Config.Participants {
		m := &member{id: participant.ID, account: payment.GenerateAccount(participant.ID, int(options.AccountCount)).ID, isCut: isBehindProxy(index)}
		s.openClients(m)
		s.members = append(s.members, m)
	}
	return s
}

func (s *scenario) openClients(m *member) {
	directory, err := config.LoadDirectoryForCluster(s.cluster.Config.GetGenesisMemberPath(s.cluster.Directory, m.id), s.cluster.Config)
	require.NoError(s, err)
	token, err := directory.ReadGatewayToken()
	require.NoError(s, err)
	m.payments, err = paymentclient.New(paymentclient.Config{URLs: []string{"http://" + directory.Self.GatewayAddress}, Token: token, Currency: euro})
	require.NoError(s, err)
	m.stream, err = api.NewClient(directory, "")
	require.NoError(s, err)
	s.Cleanup(m.payments.Close)
}

var euro, _ = payment.LookupCurrency("EUR")

// sendPayments pays random participants, one at a time, until loadContext ends. A tenth of the payments exceed any balance, and
// a tenth are sent twice.
func (s *scenario) sendPayments(loadContext context.Context, m *member) error {
	random := rand.New(rand.NewPCG(*seed, uint64(m.id)))
	for number := 0; wait.Sleep(loadContext, time.Duration(random.Int64N(2*int64(*paymentInterval)))) == nil; number++ {
		payee, expectedReason := s.members[random.IntN(len(s.members))], payment.ReasonNone
		transfer := payment.Transfer{ID: fmt.Sprint(m.id, "-", number), Debtor: m.account, Creditor: payee.account, Amount: 1 + random.Int64N(1000)}
		transfer.Reference = "invoice " + transfer.ID
		if random.IntN(10) == 0 {
			transfer.Amount, expectedReason = 2*payment.GeneratedBalance, payment.ReasonInsufficientFunds
		}
		outcome, err := m.payments.Pay(s.Context(), transfer)
		if err != nil || outcome.Reason != expectedReason {
			return fmt.Errorf("payment %s has reason %q and error %w, expected reason %q", transfer.ID, outcome.Reason, err, expectedReason)
		}
		m.sent = append(m.sent, &expectedPayment{transfer, outcome, m.id, payee.id, time.Now()})
		if random.IntN(10) > 0 {
			continue
		}
		if repeat, err := m.payments.Pay(s.Context(), transfer); err != nil || !repeat.Repeated || repeat.Sequence != outcome.Sequence || repeat.Index != outcome.Index {
			return fmt.Errorf("the repeat of payment %s has outcome %+v and error %w, expected %+v", transfer.ID, repeat, err, outcome)
		}
	}
	return nil
}

// startStream does nothing the second time.
func (m *member) startStream(ctx context.Context) {
	if m.stopStream == nil {
		ctx, m.stopStream = context.WithCancel(ctx)
		go m.followStream(ctx)
	}
}

// followStream reads the member's incoming stream until ctx ends, and resumes it at its cursor after any failure.
func (m *member) followStream(ctx context.Context) {
	for cursor := ""; wait.Sleep(ctx, 100*time.Millisecond) == nil; {
		body, err := m.stream.OpenDownload(ctx, "/v1/stream?incoming=true&follow=true"+cursor)
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(body); lines.Scan(); {
			var event api.StreamEvent
			if json.Unmarshal(lines.Bytes(), &event) != nil || event.Cursor == "" {
				break
			}
			cursor = "&cursor=" + event.Cursor
			if event.Type == api.EventPayment {
				m.mutex.Lock()
				m.received, m.receiveTimes = append(m.received, event.OrderedPayment), append(m.receiveTimes, time.Now())
				m.mutex.Unlock()
			}
		}
		_ = body.Close()
	}
}

// runLoad returns the settled payments of each member, as the payer or the payee, in order.
func (s *scenario) runLoad() map[int][]*expectedPayment {
	loadContext, stopLoad := context.WithCancel(s.Context())
	phaseDuration := min(5**paymentInterval, 2*recoveryPromise)
	var payers errgroup.Group
	for _, m := range s.members {
		payers.Go(func() error { return s.sendPayments(loadContext, m) })
	}
	time.Sleep(phaseDuration)
	s.Log("the cut begins")
	s.proxy.isCut.Store(true)
	time.Sleep(*cutDuration)
	s.proxy.endCut()
	s.healTime = time.Now()
	s.Log("the cut has ended")
	time.Sleep(phaseDuration)
	stopLoad()
	require.NoError(s, payers.Wait())
	s.Log("every payment has an outcome")

	var all []*expectedPayment
	for _, m := range s.members {
		all = append(all, m.sent...)
	}
	slices.SortFunc(all, func(a, b *expectedPayment) int { return int(a.Sequence<<20) + a.Index - int(b.Sequence<<20) - b.Index })
	settled := map[int][]*expectedPayment{}
	for _, sent := range slices.DeleteFunc(all, func(sent *expectedPayment) bool { return sent.Reason != payment.ReasonNone }) {
		for _, party := range slices.Compact([]int{sent.payer, sent.payee}) {
			settled[party] = append(settled[party], sent)
		}
	}
	return settled
}

// checkStream waits until the member's stream has exactly its incoming payments. It returns when the stream had all
// that were saved before the end of the disconnection.
func (s *scenario) checkStream(m *member, settled []*expectedPayment) (completeTime time.Time) {
	incoming := slices.DeleteFunc(slices.Clone(settled), func(sent *expectedPayment) bool { return sent.payee != m.id })
	require.WaitUntil(s, recoveryPromise, fmt.Sprintf("member %d has received %d payments", m.id, len(incoming)), func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return len(m.received) >= len(incoming)
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	require.Equal(s, len(m.received), len(incoming))
	for index, actual := range m.received {
		expected := incoming[index]
		require.Equal(s, fmt.Sprintln(actual.Sequence, actual.Index, actual.Member, actual.ID, actual.Amount, actual.Reference),
			fmt.Sprintln(expected.Sequence, expected.Index, expected.payer, expected.Transfer.ID, euro.FormatAmount(expected.Amount), expected.Reference))
		if expected.answerTime.Before(s.healTime) {
			completeTime = m.receiveTimes[index]
		}
	}
	return completeTime
}

// checkDay compares the member's statement and verified report of a closed day with its payments, and returns its closing balance.
func (s *scenario) checkDay(m *member, date payment.Date, opening int64, settled []*expectedPayment) (closing int64, _ error) {
	closing = opening
	expected := []string{"opening_balance  " + euro.FormatAmount(opening)}
	for _, sent := range settled {
		if sent.BusinessDay == date && sent.payer == m.id {
			closing -= sent.Amount
			expected = append(expected, "debit "+sent.Transfer.ID+" "+euro.FormatAmount(closing))
		}
		if sent.BusinessDay == date && sent.payee == m.id {
			closing += sent.Amount
			expected = append(expected, "credit "+sent.Transfer.ID+" "+euro.FormatAmount(closing))
		}
	}
	expected = append(expected, "closing_balance  "+euro.FormatAmount(closing))
	var statement bytes.Buffer
	if err := m.payments.WriteStatement(s.Context(), &statement, date, paymentclient.StatementCSV); err != nil {
		return 0, err
	}
	rows, err := csv.NewReader(&statement).ReadAll()
	if err != nil {
		return 0, err
	}
	var actual []string
	for _, row := range rows[1:] {
		actual = append(actual, row[0]+" "+row[slices.Index(rows[0], "id")]+" "+row[slices.Index(rows[0], "balance")])
	}
	if !slices.Equal(actual, expected) {
		return 0, fmt.Errorf("the statement is %q, expected %q", actual, expected)
	}
	report, err := m.payments.GetDayReport(s.Context(), date)
	if err != nil {
		return 0, err
	}
	day, err := paymentclient.VerifyDayReport(s.cluster.Config, report)
	if err == nil && (day.GetMember(m.id) != payment.MemberDay{Opening: opening, Closing: closing} || len(report.Day.Members) != 1) {
		err = fmt.Errorf("the report has %+v, expected only the member, from %d to %d", report.Day.Members, opening, closing)
	}
	return closing, err
}

// checkDays waits for the close of the last day with a payment, and checks each day for each member.
func (s *scenario) checkDays(settled map[int][]*expectedPayment) (dayCount int) {
	first, last := payment.CurrentDay, payment.Date(0)
	for _, payments := range settled {
		first, last = min(first, payments[0].BusinessDay), max(last, payments[len(payments)-1].BusinessDay)
	}
	require.WaitUntil(s, *dayLength+recoveryPromise, "the last day has closed", func() bool {
		time.Sleep(100 * time.Millisecond)
		current, err := s.members[0].payments.GetCurrentDay(s.Context())
		return err == nil && current.Date > last
	})
	var checks errgroup.Group
	checks.SetLimit(concurrentChecks)
	for _, m := range s.members {
		checks.Go(func() (err error) {
			balance := int64(payment.GeneratedBalance)
			for date := first; date <= last; date++ {
				if balance, err = s.checkDay(m, date, balance, settled[m.id]); err != nil {
					return fmt.Errorf("member %d on %s: %w", m.id, date, err)
				}
			}
			return nil
		})
	}
	require.NoError(s, checks.Wait())
	return int(last-first) + 1
}

func TestParticipantsThroughADisconnectionLiesAndDayCloses(t *testing.T) {
	s := startScenario(t)
	for _, m := range s.members {
		if *followsAll || m.isCut {
			m.startStream(t.Context())
		}
	}
	settled := s.runLoad()

	paymentCount, payingTime, streamTime := 0, time.Duration(0), time.Duration(0)
	for position, m := range s.members {
		for _, later := range s.members[position:min(position+concurrentChecks, len(s.members))] {
			later.startStream(t.Context())
		}
		paymentCount += len(m.sent)
		completeTime := s.checkStream(m, settled[m.id])
		m.stopStream()
		index := slices.IndexFunc(m.sent, func(sent *expectedPayment) bool { return sent.answerTime.After(s.healTime) })
		if m.isCut && index >= 0 {
			payingTime = max(payingTime, m.sent[index].answerTime.Sub(s.healTime))
			streamTime = max(streamTime, completeTime.Sub(s.healTime))
		}
	}
	t.Logf("after the cut, all paid again in %v and had complete streams in %v", payingTime, streamTime)
	dayCount := s.checkDays(settled)
	t.Logf("checked %d payments on %d days; the disconnected participants received %d bytes", paymentCount, dayCount, s.proxy.receivedSize.Load())
	require.Equal(t, payingTime > 0 && max(payingTime, streamTime) <= recoveryPromise, true)
	require.Equal(t, dayCount > 1, true)
	log, err := os.ReadFile(s.cluster.GetLogPath(*replicaCount - 1))
	require.NoError(t, err)
	require.Equal(t, bytes.Contains(log, []byte(hiddenPaymentMessage)) && bytes.Contains(log, []byte(forgedReplyMessage)), true)
}
