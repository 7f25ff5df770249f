package config

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"regexp"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// A descriptor holds its key proofs in comments, because release a4ee3aa must read it and refuses an unknown key.
const keyProofPrefix = "# key_proof "

var keyProofPattern = regexp.MustCompile(keyProofPrefix + `([0-9a-f]{128})`)

func (m Member) getPossessionStatement() signing.Digest {
	var keys []signing.PublicKey
	for _, key := range m.ListKeys() {
		keys = append(keys, signing.PublicKey(key))
	}
	return protocol.GetPossessionStatement(keys)
}

// appendKeyProofs appends the proofs to the descriptor of member. privateKeys is in the order of Member.ListKeys.
func appendKeyProofs(descriptor []byte, member Member, privateKeys [3]ed25519.PrivateKey) []byte {
	statement := member.getPossessionStatement()
	descriptor = append(descriptor, "\n# Keep these lines: they prove that the firm holds the three private keys.\n"...)
	for _, key := range privateKeys {
		descriptor = fmt.Appendf(descriptor, "%s%x\n", keyProofPrefix, ed25519.Sign(key, statement[:]))
	}
	return descriptor
}

// LoadKeyProofs reads and verifies the proofs in the descriptor of member at path, in the order of Member.ListKeys.
func LoadKeyProofs(path string, member Member) ([]signing.Signature, error) {
	content, err := readSmallFile(path)
	if err != nil {
		return nil, err
	}
	matches, proofs := keyProofPattern.FindAllSubmatch(content, -1), make([]signing.Signature, len(keyFileNames))
	if len(matches) != len(proofs) {
		return nil, newInvalidFileError(`%s has %d key_proof lines, expected %d; its firm must run "viewsync setup keys" of this release and send the whole file`,
			path, len(matches), len(proofs))
	}
	for index, key := range member.ListKeys() {
		_, _ = hex.Decode(proofs[index][:], matches[index][1]) // The pattern matches only hexadecimal digits.
		if !signing.VerifyStrictly(signing.Check{Key: signing.PublicKey(key), Digest: member.getPossessionStatement(), Signature: proofs[index]}) {
			return nil, newInvalidFileError("%s: key_proof %d does not match the three keys, so the firm may not hold them", path, index+1)
		}
	}
	return proofs, nil
}
