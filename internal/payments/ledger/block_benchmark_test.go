package ledger

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const benchmarkMemberCount, benchmarkRequestSize = 31, 100

// blockDriver numbers the requests of every member's paying session, and executes them.
type blockDriver struct {
	*loadedLedger
	block          protocol.Block
	requestNumbers [benchmarkMemberCount]uint64
}

func newBlockDriver(tb testing.TB, accountCount int) *blockDriver {
	d := &blockDriver{loadedLedger: newExecutorLedger(accountCount)}
	d.block.Time = protocol.Timestamp(time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC).UnixNano())
	require.NoError(tb, d.LoadGenesis())
	for key := range protocol.KeyID(benchmarkMemberCount) {
		claim := protocol.AppendItem(nil, payment.AppendClaim(nil, 0, nil))
		d.executeBlock([]protocol.Request{{Key: key, Kind: protocol.RequestOpen}, {Key: key, InstructionCount: 1, Payload: claim}})
	}
	return d
}

func (d *blockDriver) executeBlock(requests []protocol.Request) {
	for index := range requests {
		request := &requests[index]
		request.Session = 1
		if request.Kind == protocol.RequestExecute {
			request.Acknowledged = d.requestNumbers[request.Key]
			d.requestNumbers[request.Key]++
			request.Number = d.requestNumbers[request.Key]
		}
	}
	d.block.Sequence++
	d.Execute(&protocol.FullBlock{Block: &d.block, Batches: []*protocol.Batch{{Requests: requests}}})
}

// generateRequests returns dated payments with a UUID and a reference. Skewed ones follow Zipf's law over the members
// and over each member's accounts. A compact one has an envelope.
func generateRequests(paymentCount, accountCount int, isSkewed, isCompact bool) []protocol.Request {
	random := rand.New(rand.NewPCG(1, 1))
	generator := payment.AccountGenerator{MemberCount: benchmarkMemberCount, IsRealistic: true}
	accountsPerMember := uint64(accountCount / benchmarkMemberCount)
	members, ranks := rand.NewZipf(random, 1.1, 1, benchmarkMemberCount-1), rand.NewZipf(random, 1.1, 1, accountsPerMember-1)
	drawAccount := func(member uint64) string {
		rank := random.Uint64()
		if isSkewed {
			rank = (ranks.Uint64() + 1) * 2_654_435_761
		}
		return string(generator.AppendID(nil, int(rank%accountsPerMember*benchmarkMemberCount+member)))
	}
	requests := make([]protocol.Request, paymentCount/benchmarkRequestSize)
	var instruction payment.Instruction
	for index := range requests {
		member := members.Uint64()
		requests[index] = protocol.Request{Key: protocol.KeyID(member), InstructionCount: benchmarkRequestSize}
		for range benchmarkRequestSize {
			encoded := requireValue(payment.AppendTransfer(nil, payment.Transfer{
				ID: fmt.Sprintf("%08x-ca16-48ba-b074-65581be6f011", random.Uint32()), Debtor: drawAccount(member), Creditor: drawAccount(members.Uint64()),
				Amount: 1 + random.Int64N(1<<random.IntN(16)), Date: firstDay, Reference: "Invoice 2027-0000 of order 123456"[:17+random.IntN(16)],
			}))
			if isCompact && instruction.Decode(encoded) == nil {
				owner, _ := generator.FindIndex(instruction.Creditor)
				header := instruction.AppendEnvelopeHeader(nil, payment.KeyNumber(member), payment.KeyNumber(owner%benchmarkMemberCount), [payment.EnvelopeSaltSize]byte{})
				encoded = append(instruction.AppendPlaintext(header), make([]byte, payment.EnvelopeTagSize)...)
			}
			requests[index].Payload = protocol.AppendItem(requests[index].Payload, encoded)
		}
	}
	return requests
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBlock reports the elapsed time and the CPU time of the executor and the ledger, with 3 million accounts and
// an open capture.
func BenchmarkBlock(b *testing.B) {
	const accountCount, paymentCount, paymentsPerCapture = 3_000_000, 2_000_000, 200_000
	for _, load := range []struct{ isSkewed, isCompact bool }{{true, true}, {false, true}, {true, false}} {
		b.Run(fmt.Sprintf("skewed=%t,compact=%t", load.isSkewed, load.isCompact), func(b *testing.B) {
			driver := newBlockDriver(b, accountCount)
			requests := generateRequests(paymentCount, accountCount, load.isSkewed, load.isCompact)
			for _, blockSize := range []int{400, 10_000} {
				b.Run(fmt.Sprint("payments=", blockSize), func(b *testing.B) {
					requestCount := blockSize / benchmarkRequestSize
					captured := driver.Capture()
					startTime := readCPUTime(b)
					for offset := 0; b.Loop(); offset = (offset + requestCount) % len(requests) {
						if offset%(paymentsPerCapture/benchmarkRequestSize) == 0 {
							captured.Release()
							captured = driver.Capture()
						}
						driver.executeBlock(requests[offset : offset+requestCount])
					}
					captured.Release()
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockSize), "ns/payment")
					b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*blockSize), "CPU-ns/payment")
				})
			}
		})
	}
}

// BenchmarkLongestPause opens accounts until the index has been replaced, with a capture after every million.
func BenchmarkLongestPause(b *testing.B) {
	for _, accountCount := range []int{30_000_000, 100_000_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			var longestBlock, longestCapture time.Duration
			for b.Loop() {
				// An index is half full after a start, and is replaced when it is three quarters full.
				driver := newBlockDriver(b, accountCount*2/3)
				driver.ledger.updateDirectory(func(d *directorySource) { d.members[0].AccountQuota = uint32(accountCount) })
				for table := &driver.ledger.table; table.accountCount < accountCount*6/5; {
					request := protocol.Request{InstructionCount: 1000}
					for offset := range int(request.InstructionCount) {
						request.Payload = protocol.AppendItem(request.Payload, encodeOpen(fmt.Sprint("A", table.accountCount+offset)))
					}
					startTime := time.Now()
					driver.executeBlock([]protocol.Request{request})
					longestBlock = max(longestBlock, time.Since(startTime))
					if driver.block.Sequence%1000 == 0 {
						startTime = time.Now()
						driver.Capture().Release()
						longestCapture = max(longestCapture, time.Since(startTime))
					}
				}
			}
			b.ReportMetric(longestBlock.Seconds()*1000, "block-ms")
			b.ReportMetric(longestCapture.Seconds()*1000, "capture-ms")
		})
	}
}
