package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/pelletier/go-toml/v2"
)

const (
	privateKeyPEMType = "PRIVATE KEY"
	// mountedSecretMode is the mode that Kubernetes gives a secret of mode 0400 in a pod with an fsGroup.
	mountedSecretMode = 0o440
	// volumeSecretMode is the same for a file of mode 0600 in a writable volume, whose directories also get the setgid bit.
	volumeSecretMode = 0o660
)

// Hex32 is an Ed25519 public key or a SHA-256 hash, written as 64 hexadecimal digits.
type Hex32 [32]byte

func (h Hex32) String() string {
	return hex.EncodeToString(h[:])
}

// MarshalText implements encoding.TextMarshaler.
func (h Hex32) MarshalText() ([]byte, error) {
	return []byte(h.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex32) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("value is %.80q, expected %d hexadecimal digits", text, hex.EncodedLen(len(h)))
	}
	*h = Hex32(decoded)
	return nil
}

// memberSecrets holds a member's descriptor and the content of its secret files, by file name.
type memberSecrets struct {
	member Member
	files  map[string][]byte
	// keys is in the order of Member.ListKeys.
	keys [3]ed25519.PrivateKey
}

func generateSecrets(name string, addresses Addresses) (*memberSecrets, error) {
	secrets := &memberSecrets{
		member: Member{Name: name, Addresses: addresses},
		files:  map[string][]byte{GatewayTokenFileName: []byte(rand.Text() + "\n")},
	}
	for index, publicField := range []*Hex32{&secrets.member.ReplicaKey, &secrets.member.ClientKey, &secrets.member.GatewayKey} {
		key, content, err := generateKeyFile()
		if err != nil {
			return nil, err
		}
		*publicField, secrets.keys[index], secrets.files[keyFileNames[index]] = GetPublicKey(key), key, content
	}
	return secrets, secrets.member.validate()
}

func generateKeyFile() (privateKey ed25519.PrivateKey, content []byte, err error) {
	_, privateKey, err = ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	return privateKey, pem.EncodeToMemory(&pem.Block{Type: privateKeyPEMType, Bytes: encoded}), err
}

// write creates the secret files and the descriptor in the existing directory.
func (s *memberSecrets) write(directory string) error {
	// A failing key command leaves no file.
	for _, fileName := range keyFileNames {
		content, err := KeyStore{directory}.encodeSecret(filepath.Join(directory, fileName), s.files[fileName])
		if err != nil {
			return err
		}
		s.files[fileName] = content
	}
	for fileName, content := range s.files {
		if err := writeNewFile(filepath.Join(directory, fileName), content, secretFileMode); err != nil {
			return err
		}
	}
	content, err := toml.Marshal(descriptor{descriptorVersion, s.member})
	if err != nil {
		return err
	}
	return writeNewFile(filepath.Join(directory, DescriptorFileName), appendKeyProofs(content, s.member, s.keys), publicFileMode)
}

// ReadPrivateKey is KeyStore.ReadPrivateKey for the directory that holds path.
func ReadPrivateKey(path string) (ed25519.PrivateKey, error) {
	return KeyStore{filepath.Dir(path)}.ReadPrivateKey(path)
}

func parsePrivateKey(path string, content []byte) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(content)
	if block == nil || block.Type != privateKeyPEMType {
		return nil, newInvalidFileError("%s: no PEM block of type %s", path, privateKeyPEMType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if err != nil || !isEd25519 {
		return nil, newInvalidFileError("%s: not an Ed25519 private key in PKCS #8 form", path)
	}
	return key, nil
}

// ReadTLSKey returns the content of gateway.tls_key, which is a secret file.
func (s GatewaySettings) ReadTLSKey() ([]byte, error) { return s.keyStore.ReadSecret(s.TLSKey) }

// readSecretFile checks the mode, except on Windows, where it does not say who has access.
func readSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	mode := info.Mode().Perm()
	if parent, err := os.Stat(filepath.Dir(path)); err == nil && parent.Mode()&os.ModeSetgid != 0 && mode == volumeSecretMode {
		mode = secretFileMode
	}
	if mode&0o077 != 0 && mode != mountedSecretMode && runtime.GOOS != "windows" {
		return nil, newInvalidFileError("%s has mode %04o, which lets other users access it; run chmod 600 on it if the user that runs viewsync owns it, or chmod 440 if that user reads it through its group", path, mode)
	}
	return readSmallFile(path)
}
