package access

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"mirova.example/viewsync/internal/config"
)

// A token file ends with the hash of its secret, so a truncated copy grants nothing in any release. Releases up to
// v0.5.0 wrote the restrictions after the hash, and a truncated copy of such a file can equal a complete file with fewer
// restrictions. A gateway that reads such a file therefore adds a marker for each of its restrictions to its Revocations,
// which reach the member's other gateways. A file that lacks a marked restriction is incomplete.
// See journal/bugs/x3105-restrictions-fail-open.md.

// fileHeader begins each file that ends with its hash.
const fileHeader = "# The line sha256 must stay the last, so that an incomplete copy of this file grants nothing.\n"

// tokenFile has the keys of Definition in the order in which they are written.
type tokenFile struct {
	FormatVersion  int             `toml:"format_version"`
	Scopes         []Scope         `toml:"scopes"`
	CertificateKey *config.Hex32   `toml:"certificate_key_sha256,omitempty"`
	Validity       *Validity       `toml:"validity,omitempty,inline"`
	Limits         *Limits         `toml:"limits,omitempty,inline"`
	Previous       *PreviousSecret `toml:"previous,omitempty,inline"`
	Hash           config.Hex32    `toml:"sha256"`
}

func (d *Definition) encode(output io.Writer) error {
	if _, err := io.WriteString(output, fileHeader); err != nil {
		return err
	}
	return toml.NewEncoder(output).Encode(tokenFile{
		FormatVersion: formatVersion, Scopes: d.Scopes, CertificateKey: d.CertificateKey,
		Validity: d.Validity, Limits: d.Limits, Previous: d.Previous, Hash: d.Hash,
	})
}

func (d *Definition) decode(content []byte) error {
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(d); err != nil {
		return err
	}
	if d.FormatVersion != formatVersion {
		return fmt.Errorf("format_version is %d, expected %d", d.FormatVersion, formatVersion)
	}
	if d.Hash == (config.Hex32{}) {
		return errors.New("sha256 is missing")
	}
	if !bytes.HasPrefix(content, []byte(fileHeader[:len(fileHeader)-1])) {
		d.setMarkers()
	}
	return d.normalize()
}

func (d *Definition) setMarkers() {
	for key, isPresent := range map[string]bool{
		"certificate_key_sha256": d.CertificateKey != nil,
		"validity":               d.Validity != nil,
		"max_amount_minor_units": d.Limits != nil && d.Limits.MaxAmount != nil,
		"accounts":               d.Limits != nil && d.Limits.Accounts != nil,
	} {
		// A secret is a header value and has no NUL, so no marker is the hash of one.
		marker := config.Hex32(sha256.Sum256(slices.Concat([]byte("\x00restriction "+key), d.Hash[:])))
		if isPresent {
			d.presentMarkers = append(d.presentMarkers, marker)
		} else {
			d.absentMarkers = append(d.absentMarkers, marker)
		}
	}
}

// checkCompleteness returns an error if known has the marker of a restriction that the file lacks.
func (d *Definition) checkCompleteness(known *Revocations) error {
	if !slices.ContainsFunc(d.absentMarkers, known.hasHash) {
		return nil
	}
	return fmt.Errorf("the file of token %s lacks a restriction that another copy has; copy the complete file, or revoke the token and create it again", d.Name)
}

// checkRecordedMarkers is checkCompleteness with the markers that the directory's gateway has recorded.
func (s Store) checkRecordedMarkers(definition *Definition) error {
	hashes, err := readRevocations(s.getLearnedPath())
	if err != nil {
		return err
	}
	var learned Revocations
	learned.addHashes(hashes)
	return definition.checkCompleteness(&learned)
}
