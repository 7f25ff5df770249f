package config

import (
	"crypto/ed25519"
	"encoding/pem"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/durablefile"
)

// The files of the directory that holds a governance key, on an offline machine.
const (
	GovernanceKeyFileName       = "governance.key"
	GovernancePublicKeyFileName = "governance.pub"
)

// governancePublicKeyPEMType names a block with the public key and then the proof of its possession.
const governancePublicKeyPEMType = "VIEWSYNC GOVERNANCE PUBLIC KEY"

// CreateGovernanceKey generates a governance key in directory, which must be absent or hold at most settings.toml.
func CreateGovernanceKey(directory string) (Hex32, error) {
	if err := createEmptyDirectory(directory, replicaDirectoryMode, SettingsFileName); err != nil {
		return Hex32{}, err
	}
	key, secret, err := generateKeyFile()
	if err != nil {
		return Hex32{}, err
	}
	publicKey, keyPath := GetPublicKey(key), filepath.Join(directory, GovernanceKeyFileName)
	content, err := KeyStore{directory}.encodeSecret(keyPath, secret)
	if err != nil {
		return Hex32{}, err
	}
	if err := writeNewFile(keyPath, content, secretFileMode); err != nil {
		return Hex32{}, err
	}
	statement := protocol.GetPossessionStatement([]signing.PublicKey{signing.PublicKey(publicKey)})
	block := &pem.Block{Type: governancePublicKeyPEMType, Bytes: slices.Concat(publicKey[:], ed25519.Sign(key, statement[:]))}
	if err := writeNewFile(filepath.Join(directory, GovernancePublicKeyFileName), pem.EncodeToMemory(block), publicFileMode); err != nil {
		return Hex32{}, err
	}
	return publicKey, durablefile.Sync(directory)
}

// LoadGovernancePublicKey reads governance.pub. The cluster verifies the proof.
func LoadGovernancePublicKey(path string) (key signing.PublicKey, proof signing.Signature, _ error) {
	content, err := readSmallFile(path)
	if err != nil {
		return key, proof, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != governancePublicKeyPEMType || len(block.Bytes) != len(key)+len(proof) {
		return key, proof, newInvalidFileError("%s: no valid PEM block of type %s, expected a copy of %s", path, governancePublicKeyPEMType, GovernancePublicKeyFileName)
	}
	return signing.PublicKey(block.Bytes), signing.Signature(block.Bytes[len(key):]), nil
}
