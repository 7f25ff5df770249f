package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ListKeyFiles returns the member's key files that exist, with gateway.tls_key, gateway.client_key and
// history.s3.secret_key_file if those are relative paths inside the directory. Other programs may read a file elsewhere.
func (s KeyStore) ListKeyFiles() (paths []string, _ error) {
	settings, err := readKeySettings(s.Directory)
	if err != nil {
		return nil, err
	}
	names := append(listKeyFileNames(keyFileNames[:]...), settings.Gateway.TLSKey, settings.Gateway.ClientKey)
	if settings.History.S3 != nil {
		names = append(names, settings.History.S3.SecretKeyFile)
	}
	for _, name := range names {
		path := filepath.Join(s.Directory, name)
		if _, err := os.Lstat(path); filepath.IsLocal(name) && !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no key file", s.Directory)
	}
	return paths, nil
}

// ProtectFile replaces the secret file at path by a protected one. It stores a protected file again, which moves that
// to a new wrapping key. After an error the file is unchanged.
func (s KeyStore) ProtectFile(path string) error {
	settings, err := readKeySettings(s.Directory)
	if err != nil {
		return err
	}
	if len(settings.Keys.Store) == 0 {
		return fmt.Errorf("%s has no keys.store_command", filepath.Join(s.Directory, SettingsFileName))
	}
	secret, err := s.ReadSecret(path)
	if err != nil {
		return err
	}
	content, err := s.encodeSecret(path, secret)
	if err != nil {
		return err
	}
	return replaceFile(path, content, secretFileMode)
}

// UnprotectFile replaces the secret file at path by its plain form.
func (s KeyStore) UnprotectFile(path string) error {
	secret, err := s.ReadSecret(path)
	if err != nil {
		return err
	}
	return replaceFile(path, secret, secretFileMode)
}
