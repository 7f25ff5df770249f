package access

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

const restrictedSecret = "the secret of a restricted token"

func newRestrictedDefinition() *Definition {
	expiry := time.Date(2100, 1, 2, 3, 4, 5, 0, time.UTC)
	return &Definition{
		FormatVersion: formatVersion, Scopes: []Scope{ScopePay}, Hash: hashSecret(restrictedSecret),
		Restrictions: Restrictions{
			CertificateKey: &config.Hex32{1},
			Validity:       &Validity{IssueTime: expiry.AddDate(-1, 0, 0), Expiry: expiry},
			Limits:         &Limits{MaxAmount: new(int64(500000)), Accounts: []string{"FIRST", "SECOND"}},
		},
	}
}

// encodeInReleasedLayout returns what v0.5.0 wrote.
func encodeInReleasedLayout(t testing.TB, definition *Definition) []byte {
	content, err := toml.Marshal(definition)
	require.NoError(t, err)
	return content
}

func (f *fixture) writeTokenFile(t *testing.T, content []byte) {
	path, err := f.getPath("payroll")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	f.loadTime.Store(new(time.Time))
	f.reloadTokens()
}

func TestNoTruncatedTokenFileLoads(t *testing.T) {
	restricted := newRestrictedDefinition()
	restricted.Previous = &PreviousSecret{Hash: config.Hex32{2}, Expiry: restricted.Validity.Expiry}
	for _, expected := range []*Definition{restricted, {FormatVersion: formatVersion, Scopes: []Scope{ScopePay}, Hash: restricted.Hash}} {
		var content bytes.Buffer
		require.NoError(t, expected.encode(&content))
		var actual Definition
		require.NoError(t, actual.decode(content.Bytes()))
		require.DeepEqual(t, &actual, expected)
		for size := range content.Len() - len("\n") {
			if new(Definition).decode(content.Bytes()[:size]) == nil {
				t.Fatalf("the truncated file %q loads, expected an error", content.Bytes()[:size])
			}
		}
	}
}

func TestTruncatedFileOfAReleaseGrantsNothingOnceAnyGatewayHasReadItWhole(t *testing.T) {
	content := encodeInReleasedLayout(t, newRestrictedDefinition())
	payer := newIdleFixture(t)
	payer.writeTokenFile(t, content)
	require.Equal(t, payer.listTokenNames(restrictedSecret), "payroll")

	standby := newIdleFixture(t)
	standby.Revocations.Merge(payer.Revocations.Encode())
	for size := range len(content) - len("\n") {
		standby.writeTokenFile(t, content[:size])
		if caller, _ := standby.findDefinition(t.Context(), hashSecret(restrictedSecret), time.Hour); caller != nil {
			t.Fatalf("the truncated file %q grants its scopes, expected nothing", content[:size])
		}
	}
	withoutLimits, _, _ := bytes.Cut(content, []byte("[limits]"))
	standby.writeTokenFile(t, withoutLimits)
	require.Equal(t, strings.Contains(fmt.Sprint(standby.registry.ListProblems()), "token payroll lacks a restriction"), true)
	standby.recordRevocations()
	_, err := standby.RotateToken("payroll", 0)
	require.ErrorContains(t, err, "lacks a restriction")

	standby.writeTokenFile(t, content)
	require.Equal(t, standby.listTokenNames(restrictedSecret), "payroll")
	secret, err := standby.RotateToken("payroll", time.Hour)
	require.NoError(t, err)
	require.Equal(t, standby.listTokenNames(secret, restrictedSecret), "payroll payroll")
}

// The truncated file equals that of TestUnrestrictedFileOfAReleaseLoadsAndAddsNoMarker.
func TestTruncatedFileOfAReleaseThatNoGatewayHasReadWholeGrantsNothing(t *testing.T) {
	f := newIdleFixture(t)
	truncated, _, _ := bytes.Cut(encodeInReleasedLayout(t, newRestrictedDefinition()), []byte("certificate_key_sha256"))
	f.writeTokenFile(t, truncated)
	knownbug.ExpectFailure(t, "X3105", func(t testing.TB) { require.Equal(t, f.listTokenNames(restrictedSecret), "-") })
}

func TestUnrestrictedFileOfAReleaseLoadsAndAddsNoMarker(t *testing.T) {
	f := newIdleFixture(t)
	f.writeTokenFile(t, encodeInReleasedLayout(t, &Definition{FormatVersion: formatVersion, Scopes: []Scope{ScopePay}, Hash: hashSecret(restrictedSecret)}))
	require.Equal(t, f.listTokenNames(restrictedSecret), "payroll")
	require.Equal(t, len(f.Revocations.Encode()), 0)
}

// FuzzTokenFileKeepsItsPermissions requires that a rotation, which writes what it has read, changes no permission.
func FuzzTokenFileKeepsItsPermissions(f *testing.F) {
	var current bytes.Buffer
	require.NoError(f, newRestrictedDefinition().encode(&current))
	f.Add(current.Bytes())
	f.Add(encodeInReleasedLayout(f, newRestrictedDefinition()))
	f.Fuzz(func(t *testing.T, content []byte) {
		var first, second Definition
		if first.decode(content) != nil {
			return
		}
		var written bytes.Buffer
		require.NoError(t, first.encode(&written))
		require.NoError(t, second.decode(written.Bytes()))
		require.Equal(t, first.hasSamePermissions(&second), true)
		require.Equal(t, first.Validity == nil, second.Validity == nil)
	})
}
