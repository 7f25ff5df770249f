package membership

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"strings"
	"testing"
	"time"
	"unicode"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

func TestVoteIsSignedOnlyIfItExpiresWithinItsLifetime(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for lifetime, isSigned := range map[time.Duration]bool{time.Minute: true, voteLifetime + time.Minute: true, voteLifetime + 2*time.Hour: false, 500 * voteLifetime: false} {
		file := &VoteFile{PublicKey: signing.PublicKey(key[ed25519.SeedSize:])}
		file.ExpiresAt = protocol.Timestamp(time.Now().Add(lifetime).UnixNano())
		require.Equal(t, file.Sign(key) == nil, isSigned)
		require.Equal(t, file.Signature != signing.Signature{}, isSigned)
	}
}

func FuzzParseVoteFile(f *testing.F) {
	for kind := range governance.KindOfflineKey + 2 {
		change := &governance.Change{Kind: kind, Words: []string{"first\nline", "\x1b[2J"}, Entry: protocol.Member{PeerAddress: "\r"}}
		f.Add(protocol.Encode(&VoteFile{Vote: *governance.NewVote(protocol.Hash{1}, 2, &governance.Action{Change: change}, nil)}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content := pem.EncodeToMemory(&pem.Block{Type: votePEMType, Bytes: encoded})
		file, err := parseVoteFile(bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")))
		if err != nil {
			return
		}
		if !bytes.Equal(protocol.Encode(file), encoded) {
			t.Errorf("the file encodes as %x, expected %x", protocol.Encode(file), encoded)
		}
		lines := strings.Split(file.Describe(), "\n")
		if len(lines) != 3 || strings.TrimSpace(lines[1]) == "" || strings.ContainsFunc(strings.Join(lines, ""), unicode.IsControl) {
			t.Errorf("the description is %q, expected three printable lines", lines)
		}
	})
}
