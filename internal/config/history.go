package config

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"strings"
)

// The range of history.keep_gib. The least holds what a restart needs at the default checkpoint interval.
const (
	minKeepGiB = 0.25
	maxKeepGiB = 1 << 20
)

// HistorySettings say how much history the log keeps, and where the archive is.
type HistorySettings struct {
	// KeepGiB limits the disk space of the log. If it is nil, the replica archives and deletes nothing.
	KeepGiB *float64 `toml:"keep_gib"`
	// OfflineThrough is the sequence through which the operator keeps archive files in offline storage. Any other
	// pruned block without a file is reported as lost.
	OfflineThrough uint64 `toml:"offline_through"`
	// S3, if set, replaces the archive directory.
	S3 *S3Settings `toml:"s3"`
}

// S3Settings locate an archive in S3-compatible storage.
type S3Settings struct {
	Endpoint    string `toml:"endpoint"`
	Region      string `toml:"region"`
	Bucket      string `toml:"bucket"`
	Prefix      string `toml:"prefix"`
	AccessKeyID string `toml:"access_key_id"`
	// SecretKeyFile holds the secret access key. Loading resolves a relative path against the replica directory.
	SecretKeyFile string `toml:"secret_key_file"`

	keyStore KeyStore
}

// GetKeepBytes returns the limit of the log in bytes, or 0 if there is none.
func (h *HistorySettings) GetKeepBytes() int64 {
	if h.KeepGiB == nil {
		return 0
	}
	return int64(*h.KeepGiB * (1 << 30))
}

// complete validates the settings of the replica at replicaPath, and fills in defaults.
func (h *HistorySettings) complete(replicaPath string) error {
	if isValid := h.KeepGiB == nil || *h.KeepGiB >= minKeepGiB && *h.KeepGiB <= maxKeepGiB; !isValid {
		return fmt.Errorf("history.keep_gib is %v, expected %v to %d", *h.KeepGiB, minKeepGiB, maxKeepGiB)
	}
	if h.S3 == nil {
		return nil
	}
	if h.S3.Bucket == "" || h.S3.AccessKeyID == "" || h.S3.SecretKeyFile == "" {
		return errors.New("history.s3 needs endpoint, bucket, access_key_id and secret_key_file")
	}
	if !filepath.IsAbs(h.S3.SecretKeyFile) {
		h.S3.SecretKeyFile = filepath.Join(replicaPath, h.S3.SecretKeyFile)
	}
	h.S3.keyStore = KeyStore{replicaPath}
	_, err := h.S3.ParseEndpoint()
	return err
}

// ParseEndpoint returns the service's URL. Archives hold payment data, so only a loopback address may go without TLS.
func (s *S3Settings) ParseEndpoint() (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimSuffix(s.Endpoint, "/"))
	if err == nil && parsed.Host != "" && *parsed == (url.URL{Scheme: parsed.Scheme, Host: parsed.Host}) {
		address, _ := netip.ParseAddr(parsed.Hostname()) // A host name gives the zero value, which is not loopback.
		if parsed.Scheme == "https" || parsed.Scheme == "http" && address.IsLoopback() {
			return parsed, nil
		}
	}
	return nil, errors.New("history.s3.endpoint is invalid, expected https://HOST[:PORT], or http:// with a loopback IP address")
}

// ReadSecretKey returns the secret access key.
func (s *S3Settings) ReadSecretKey() (string, error) {
	content, err := s.keyStore.ReadSecret(s.SecretKeyFile)
	return strings.TrimSpace(string(content)), err
}
