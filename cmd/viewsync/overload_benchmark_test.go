package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

var (
	outageBinary      = flag.String("outage-binary", os.Args[0], "the viewsync binary that BenchmarkRecoveryFromAnOutage runs")
	outageDuration    = flag.Duration("outage-duration", 15*time.Second, "the length of the outage")
	outageRate        = flag.Int("outage-rate", 4800, "single payments per second")
	outageCallerCount = flag.Int("outage-callers", 15_000, "the maximum number of concurrent calls")
	outageRetryDelay  = flag.Duration("outage-retry-delay", 100*time.Millisecond, "the delay before a retry, whatever Retry-After says")
	outageCallTimeout = flag.Duration("outage-call-timeout", 30*time.Second, "the time after which a caller abandons an attempt and its connection")
	outageFileLimit   = flag.Int("outage-file-limit", 20_000, "the open-file limit of each replica")
	outageCores       = flag.String("outage-cores", "0-1023", "the `list` of cores for the replicas; run the benchmark under taskset to give the callers others")
	outageCertificate = flag.String("outage-certificate", "", "a PEM `file` with a key and a certificate for 127.0.0.1; without one, calls use plain HTTP")
)

const (
	secondsBeforeOutage = 5
	secondsAfterOutage  = 40
	// maxUsualLatency keeps a run that was overloaded from its start from counting as recovered.
	maxUsualLatency = 100 * time.Millisecond
)

// BenchmarkRecoveryFromAnOutage measures how long one firm's single payments take to return to twice their usual p99.
// Payments are due at a fixed rate, and each is timed from when it was due.
func BenchmarkRecoveryFromAnOutage(b *testing.B) {
	for _, outage := range []string{"restart", "no-quorum"} {
		for _, connections := range []string{"pooled", "per-caller"} {
			b.Run(outage+"/"+connections, func(b *testing.B) { measureRecovery(b, outage == "restart", connections == "pooled") })
		}
	}
}

func measureRecovery(b *testing.B, isRestart, isPooled bool) {
	cluster, load := startOutageCluster(b)
	outageEnd := secondsBeforeOutage + int(outageDuration.Seconds())
	done, startCPUTime := make(chan []time.Duration), readCPUTime(b)
	go func() { done <- load.sendPayments(b, outageEnd+secondsAfterOutage, isPooled) }()
	time.Sleep(secondsBeforeOutage * time.Second)
	if isRestart {
		cluster.Kill(0)
		time.Sleep(*outageDuration)
		require.NoError(b, cluster.Start(0))
	} else {
		cluster.Pause(2, 3)
		time.Sleep(*outageDuration)
		cluster.Resume(2, 3)
	}
	var percentiles []time.Duration // one for each second
	for latencies := range slices.Chunk(<-done, *outageRate) {
		slices.Sort(latencies)
		percentiles = append(percentiles, latencies[len(latencies)*99/100].Round(time.Millisecond))
	}
	b.Log("p99 by second:", percentiles)
	usual := min(slices.Max(percentiles[1:secondsBeforeOutage-1]), maxUsualLatency)
	if seconds := slices.IndexFunc(percentiles[outageEnd:], func(p99 time.Duration) bool { return p99 <= 2*usual }); seconds >= 0 {
		b.ReportMetric(float64(seconds), "recovery-s")
	} else {
		b.Logf("no recovery within %d s", secondsAfterOutage)
	}
	_, peakMB, err := localcluster.ReadMemory(cluster.GetPID(0))
	require.NoError(b, err)
	b.ReportMetric((readCPUTime(b) - startCPUTime).Seconds(), "caller-CPU-s")
	b.ReportMetric(peakMB, "peak-MB")
	b.ReportMetric(float64(load.connectionCount.Load()), "connections")
	b.ReportMetric(float64(load.refusedCount.Load()), "refused")
	b.ReportMetric(float64(load.unansweredCount.Load()), "unanswered")
	b.ReportMetric(0, "ns/op")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startOutageCluster(b *testing.B) (*localcluster.Cluster, *retryingLoad) {
	root, load, scheme := b.TempDir(), &retryingLoad{}, "http"
	runProgram(b, *outageBinary, "init", "--dir", root, "--replicas=4", "--account-count=100", "--base-port", strconv.Itoa(reserveBasePort(b, 4)))
	directory, err := config.LoadDirectory(config.GetReplicaPath(root, 0))
	require.NoError(b, err)
	if *outageCertificate != "" {
		certificate, err := os.ReadFile(*outageCertificate)
		require.NoError(b, err)
		scheme, load.tlsConfig = "https", &tls.Config{RootCAs: x509.NewCertPool()}
		load.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
		settings := fmt.Appendf(nil, "[gateway]\ntls_certificate = %[1]q\ntls_key = %[1]q\n", *outageCertificate)
		require.NoError(b, os.WriteFile(filepath.Join(directory.Path, config.SettingsFileName), settings, 0o600))
	}
	load.url = scheme + "://" + directory.Self.GatewayAddress + "/v1/payments"
	load.token, err = directory.ReadGatewayToken()
	require.NoError(b, err)
	cluster := openCluster(b, root, func(_ int, path string) []string {
		return []string{"env", "GOMAXPROCS=4", "taskset", "-c", *outageCores, "prlimit", fmt.Sprint("--nofile=", *outageFileLimit), *outageBinary, "replica", "--dir", path}
	})
	startAllReplicas(b, cluster)
	return cluster, load
}

// retryingLoad is a firm whose callers repeat each payment until it has an outcome.
type retryingLoad struct {
	url, token string
	tlsConfig  *tls.Config
	// refusedCount counts the answers with Retry-After. unansweredCount counts the attempts without an answer,
	// apart from those that found the port closed.
	connectionCount, refusedCount, unansweredCount atomic.Int64
}

func (l *retryingLoad) newClient(connectionLimit int) *http.Client {
	return &http.Client{Timeout: *outageCallTimeout, Transport: &http.Transport{
		TLSClientConfig: l.tlsConfig, MaxConnsPerHost: connectionLimit, MaxIdleConnsPerHost: connectionLimit,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				l.connectionCount.Add(1)
			}
			return connection, err
		},
	}}
}

// sendPayments returns the latency of each payment. One without an outcome counts until the end of the run.
func (l *retryingLoad) sendPayments(b *testing.B, seconds int, isPooled bool) []time.Duration {
	ctx, cancel := context.WithTimeout(b.Context(), time.Duration(seconds+2)*time.Second)
	defer cancel()
	start, latencies := time.Now(), make([]time.Duration, seconds**outageRate)
	getDueTime := func(index int) time.Time {
		return start.Add(time.Duration(index) * time.Second / time.Duration(*outageRate))
	}
	dueIndexes, pooledClient := make(chan int, len(latencies)), l.newClient(*outageCallerCount)
	var callers sync.WaitGroup
	for range *outageCallerCount {
		callers.Go(func() {
			client := pooledClient
			if !isPooled {
				client = l.newClient(1)
			}
			defer client.CloseIdleConnections()
			for index := range dueIndexes {
				for ctx.Err() == nil && !l.sendAttempt(ctx, b, client, index) {
					_ = wait.Sleep(ctx, *outageRetryDelay) // The loop checks ctx.
				}
				latencies[index] = time.Since(getDueTime(index))
			}
		})
	}
	for index := range latencies {
		time.Sleep(time.Until(getDueTime(index)))
		dueIndexes <- index
	}
	close(dueIndexes)
	callers.Wait()
	return latencies
}

func (l *retryingLoad) sendAttempt(ctx context.Context, b *testing.B, client *http.Client, index int) (isFinal bool) {
	response, err := client.Do(newPaymentRequest(ctx, l.url, l.token, 0, index))
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case ctx.Err() != nil || errors.Is(err, syscall.ECONNREFUSED):
	case err != nil:
		if count := l.unansweredCount.Add(1); count%1000 == 1 && count < 4000 {
			b.Log("no answer:", err)
		}
	case response.Header.Get("Retry-After") != "":
		l.refusedCount.Add(1)
	default:
		if !bytes.Contains(body, []byte(`"settled"`)) {
			b.Errorf("payment %d has the answer %s, expected settled", index, body)
		}
		return true
	}
	return false
}

// newPaymentRequest returns a payment of one cent from a trial account of member, in a cluster of 4.
func newPaymentRequest(ctx context.Context, url, token string, member, index int) *http.Request {
	accounts := fixtureAccounts["trial"]
	body := fmt.Sprintf(`{"id":"p-%d","debtor":%q,"creditor":%q,"amount":"0.01"}`, index, accounts[member], accounts[(member+1)%len(accounts)])
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body)) // The URL is valid.
	request.Header.Set("Authorization", "Bearer "+token)
	return request
}
