package access

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

const initialSecret = "0123456789abcdef"

func newRegistry(t testing.TB) *health.Registry {
	registry := health.NewRegistry(slog.New(slog.DiscardHandler))
	t.Cleanup(registry.Close)
	return registry
}

type fixture struct {
	Store
	*Authenticator
	registry *health.Registry
	// secret is that of the token named treasury.
	secret string
}

// runWithTokens runs test on a simulated clock, with an authenticator that follows its files.
func runWithTokens(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		var follower sync.WaitGroup
		follower.Go(func() { f.FollowFiles(t.Context()) })
		t.Cleanup(follower.Wait)
		require.Equal(t, f.listTokenNames(initialSecret, f.secret, ""), "gateway.token treasury -")
		test(t, f)
	})
}

func (f *fixture) listTokenNames(secrets ...string) string {
	var names []string
	for _, secret := range secrets {
		names = append(names, "-")
		if caller, _ := f.AuthenticateSecret(context.Background(), secret); caller != nil {
			names[len(names)-1] = caller.TokenName
		}
	}
	return strings.Join(names, " ")
}

func TestRotationKeepsTheOldSecretOnlyForTheOverlap(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		second, err := f.RotateToken("treasury", 10*time.Second)
		require.NoError(t, err)
		time.Sleep(9 * time.Second)
		require.Equal(t, f.listTokenNames(f.secret, second), "treasury treasury")
		caller, err := f.AuthenticateSecret(t.Context(), f.secret)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.Equal(t, f.listTokenNames(f.secret, second), "- treasury")
		require.ErrorContains(t, caller.CheckToken(t.Context()), "rotated")

		third, err := f.RotateToken("treasury", 0)
		require.NoError(t, err)
		initial, err := f.RotateToken(InitialTokenName, 0)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, f.listTokenNames(second, initialSecret, third, initial), "- - treasury gateway.token")
	})
}

func TestGatewayRunsWithoutTheInitialToken(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.RevokeToken(InitialTokenName))
		time.Sleep(time.Second)
		require.Equal(t, f.listTokenNames(initialSecret, f.secret), "- treasury")
		require.Equal(t, len(f.registry.ListProblems()), 0)
		_, err := NewAuthenticator(f.Store, newRegistry(t))
		require.NoError(t, err)
		require.ErrorContains(t, f.RevokeToken("treasury"), "only token")
		_, err = f.RotateToken(InitialTokenName, 0)
		require.ErrorContains(t, err, "cannot be rotated")
	})
}

func TestEndOfAnInvalidTokenIsRecordedOrReported(t *testing.T) {
	for _, endToken := range []func(*fixture) error{
		func(f *fixture) error { return f.RevokeToken(InitialTokenName) },
		func(f *fixture) error {
			_, err := f.RotateToken(InitialTokenName, 0)
			return err
		},
	} {
		runWithTokens(t, func(t *testing.T, f *fixture) {
			require.NoError(t, os.Chmod(filepath.Join(f.Directory.Path, InitialTokenName), 0o644))
			require.NoError(t, endToken(f))
			time.Sleep(time.Second)
			require.Equal(t, f.Revocations.hasHash(hashSecret(initialSecret)), true)
		})
		runWithTokens(t, func(t *testing.T, f *fixture) {
			require.NoError(t, os.Truncate(filepath.Join(f.Directory.Path, InitialTokenName), 3))
			require.ErrorContains(t, endToken(f), "each other gateway")
			_, err := NewAuthenticator(f.Store, f.registry)
			require.NoError(t, err)
		})
	}
}

func TestDamagedTokenIsReportedAndGrantsNothing(t *testing.T) {
	for _, content := range []string{"", "short", strings.Repeat("\x00", 40), strings.Repeat("\xfe", 40)} {
		for name, expected := range map[string]string{InitialTokenName: "- treasury", "treasury": "gateway.token -"} {
			runWithTokens(t, func(t *testing.T, f *fixture) {
				path, err := f.getPath(name)
				require.NoError(t, errors.Join(err, os.WriteFile(path, []byte(content), 0o600)))
				time.Sleep(time.Second)
				require.Equal(t, f.listTokenNames(initialSecret, f.secret, content), expected+" -")
				if problems := f.registry.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0].Cause, name) {
					t.Errorf("%s with content %q has problems %+v, expected one that names it", name, content, problems)
				}
			})
		}
	}
}

func TestReplacedTokenFileThatCannotBeReadGrantsNothing(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		definition, err := f.ReadToken("treasury")
		require.NoError(t, err)
		require.Equal(t, f.isUnchanged(definition), true)
		// Like EIO, the EISDIR of a read says nothing about the token.
		path, err := f.getPath("treasury")
		require.NoError(t, errors.Join(err, os.Rename(path, path+".old"), os.Mkdir(path, 0o700)))
		time.Sleep(time.Second)
		require.Equal(t, f.listTokenNames(initialSecret, f.secret), "gateway.token -")
	})
}

func TestRestoredTokenFilesReviveNoSecret(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		backup := make(map[string][]byte)
		for _, name := range []string{InitialTokenName, "treasury"} {
			path, err := f.getPath(name)
			require.NoError(t, err)
			backup[path], err = os.ReadFile(path)
			require.NoError(t, err)
		}
		other, createError := f.CreateToken("other", []Scope{ScopePay})
		_, rotateError := f.RotateToken(InitialTokenName, 0)
		require.NoError(t, errors.Join(createError, rotateError, f.RevokeToken("treasury")))
		for path, content := range backup {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		registry := newRegistry(t)
		authenticator, err := NewAuthenticator(f.Store, registry)
		require.NoError(t, err)
		require.Equal(t, (&fixture{Authenticator: authenticator}).listTokenNames(initialSecret, f.secret, other), "- - other")
		require.Equal(t, len(registry.ListProblems()), 1)
	})
}

func TestInvalidTokenIsNotCreated(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		for name, expected := range map[string]string{"treasury": "taken", InitialTokenName: "taken", "../settings": "token name", "": "token name"} {
			_, err := f.CreateToken(name, []Scope{ScopePay})
			require.ErrorContains(t, err, expected)
		}
		for _, scopes := range [][]Scope{nil, {ScopeAny}, {ScopePay, "read"}} {
			_, err := f.CreateToken("new", scopes)
			require.ErrorContains(t, err, "scopes")
		}
	})
}

// memoryOutput fails with err after freeSize bytes, unless err is nil.
type memoryOutput struct {
	content  bytes.Buffer
	err      error
	freeSize int
}

func (m *memoryOutput) Close() error { return nil }

func (m *memoryOutput) Write(data []byte) (int, error) {
	if m.err != nil && len(data) > m.freeSize {
		size, _ := m.content.Write(data[:m.freeSize])
		return size, m.err
	}
	return m.content.Write(data)
}

func (m *memoryOutput) countCalls(t *testing.T) map[string]int {
	counts := make(map[string]int)
	for line := range bytes.Lines(m.content.Bytes()) {
		var fields struct {
			Token        *string `json:"token"`
			OmittedCount int     `json:"omitted_calls"`
		}
		require.NoError(t, json.Unmarshal(line, &fields))
		if counts["omitted"] += fields.OmittedCount; fields.Token != nil {
			counts[*fields.Token]++
		}
	}
	return counts
}

func TestLogCompletesALineAfterAShortWrite(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	for freeSize := range 400 {
		output := &memoryOutput{err: errors.New("the disk is full"), freeSize: freeSize}
		log := NewLog(output, newRegistry(t))
		for _, output.err = range []error{output.err, output.err, output.err, nil} {
			log.RecordCall(time.Now(), "treasury", request, http.StatusOK)
			log.RecordCall(time.Now(), "treasury", request, http.StatusOK)
			log.flushLines(nil)
		}
		counts := output.countCalls(t)
		require.Equal(t, counts["treasury"]+counts["omitted"], 8)
	}
}

func TestLogHasALineOrACountForEveryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 500
		output, registry := &memoryOutput{err: errors.New("the disk is full")}, newRegistry(t)
		log := NewLog(output, registry)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/%22%0A%FF", nil)
		for _, tokenName := range []string{"lost", "treasury", ""} {
			for range callCount {
				log.RecordCall(time.Now(), tokenName, request, http.StatusOK)
			}
			log.flushLines(nil)
			time.Sleep(5 * time.Second)
			require.Equal(t, len(registry.ListProblems()) == 1, output.err != nil)
			output.err = nil
		}
		counts := output.countCalls(t)
		require.Equal(t, [3]int{counts["treasury"], counts[""], counts["omitted"]}, [3]int{callCount, 100, 2*callCount - 100})
	})
}

func BenchmarkAuthenticateAndLog(b *testing.B) {
	store, registry := Store{&config.Directory{Path: b.TempDir()}}, newRegistry(b)
	secret, err := store.CreateToken("treasury", []Scope{ScopePay})
	require.NoError(b, err)
	authenticator, err := NewAuthenticator(store, registry)
	require.NoError(b, err)
	output, err := os.Create(filepath.Join(store.Directory.Path, "access.log"))
	require.NoError(b, err)
	log := NewLog(output, registry)
	ctx, cancel := context.WithCancel(b.Context())
	var writer sync.WaitGroup
	writer.Go(func() { log.Run(ctx) })
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/payments", nil)
	b.ReportAllocs()
	for b.Loop() {
		caller, _ := authenticator.AuthenticateSecret(ctx, secret)
		log.RecordCall(time.Now(), caller.TokenName, request, http.StatusOK)
	}
	cancel()
	writer.Wait()
}

// newIdleFixture has an authenticator that does not run FollowFiles, like one whose process is paused.
func newIdleFixture(t *testing.T) *fixture {
	f := &fixture{Store: Store{&config.Directory{Path: t.TempDir()}}, registry: newRegistry(t)}
	require.NoError(t, os.WriteFile(filepath.Join(f.Directory.Path, InitialTokenName), []byte(initialSecret+"\r\n"), 0o600))
	var err error
	f.Authenticator, err = NewAuthenticator(f.Store, f.registry)
	require.NoError(t, err)
	f.secret, err = f.CreateToken("treasury", []Scope{ScopePay})
	require.NoError(t, err)
	return f
}

func TestRevokedTokenIsRefusedAlthoughThePeriodicReloadIsLate(t *testing.T) {
	for _, isCallOpen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			caller, err := f.AuthenticateSecret(t.Context(), f.secret)
			require.NoError(t, err)
			require.NoError(t, f.RevokeToken("treasury"))
			if time.Sleep(time.Second); isCallOpen {
				require.ErrorContains(t, caller.CheckToken(t.Context()), "was revoked")
			}
			require.Equal(t, f.listTokenNames(f.secret, initialSecret), "- gateway.token")
		})
	}
}

// A write during a reload would delay the next revocation for as long as its sync stalls.
func TestReloadWritesNoRevocationAndAStopRecordsIt(t *testing.T) {
	f := newIdleFixture(t)
	require.NoError(t, f.RevokeToken("treasury"))
	f.reloadTokens()
	_, err := os.Stat(f.getLearnedPath())
	require.ErrorIs(t, err, os.ErrNotExist)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.FollowFiles(ctx)
	learned, err := readRevocations(f.getLearnedPath())
	require.NoError(t, err)
	require.Equal(t, len(learned), 1)
}

func TestWaitForAStalledReloadEndsByTheEarlierTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		caller, err := f.AuthenticateSecret(t.Context(), f.secret)
		require.NoError(t, err)
		synctest.Wait()
		f.reloadEnded = make(chan struct{})
		// The loaded tokens reach maxLoadAge during the first wait.
		for _, secret := range []string{"unknown", f.secret} {
			ctx, cancel := context.WithTimeout(t.Context(), maxLoadAge)
			startTime := time.Now()
			_, err = f.AuthenticateSecret(ctx, secret)
			cancel()
			require.ErrorIs(t, err, ErrTokensUnread)
			require.Equal(t, time.Since(startTime), maxLoadAge)
		}
		startTime := time.Now()
		require.ErrorIs(t, caller.CheckToken(t.Context()), ErrTokensUnread)
		require.Equal(t, time.Since(startTime), reloadTimeout)
		f.reloadEnded = nil
		require.NoError(t, caller.CheckToken(t.Context()))
	})
}

// In a synctest bubble, as after 2157, time.Now has no monotonic reading. If loadTime had none, the next reload would
// wait out a correction of the clock.
func TestLoadTimeIsMonotonicWhenTimeNowIsNot(t *testing.T) {
	runWithTokens(t, func(t *testing.T, f *fixture) {
		rotated, err := f.RotateToken("treasury", 0)
		require.NoError(t, err)
		require.Equal(t, f.listTokenNames(rotated, f.secret), "treasury -")
		if loadTime := f.loadTime.Load(); loadTime.String() == loadTime.Round(0).String() {
			t.Errorf("loadTime is %v, expected a monotonic reading", loadTime)
		}
	})
}

// Every synctest bubble starts at the same time, so the second one is a restart with the clock set back.
func TestExpiredSecretStaysInvalidAfterARestartWithAnEarlierClock(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		f := newIdleFixture(t)
		restartAuthenticator := func(t *testing.T) {
			var err error
			f.Authenticator, err = NewAuthenticator(f.Store, newRegistry(t))
			require.NoError(t, err)
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := f.RotateToken("treasury", time.Second)
			require.NoError(t, err)
			restartAuthenticator(t)
			time.Sleep(2 * time.Second)
			require.Equal(t, f.listTokenNames(f.secret), "-")
			if !isKilled {
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				f.FollowFiles(ctx)
			}
		})
		synctest.Test(t, func(t *testing.T) {
			restartAuthenticator(t)
			require.Equal(t, f.listTokenNames(f.secret, initialSecret), "- gateway.token")
		})
	}
}

func TestExpiredSecretIsNeitherAcceptedNorRefusedUntilItsEndIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		nextSecret, err := f.RotateToken("treasury", time.Second)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(f.getLearnedPath()), 0o700))
		require.NoError(t, os.WriteFile(f.getLearnedPath(), nil, 0o600))
		time.Sleep(2 * time.Second)
		caller, err := f.AuthenticateSecret(t.Context(), f.secret)
		require.ErrorIs(t, err, ErrTokensUnread)
		require.Equal(t, caller, nil)
		require.Equal(t, f.listTokenNames(nextSecret), "treasury")

		require.NoError(t, os.Remove(f.getLearnedPath()))
		caller, err = f.AuthenticateSecret(t.Context(), f.secret)
		require.NoError(t, err)
		require.Equal(t, caller, nil)
	})
}
