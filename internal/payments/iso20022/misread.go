package iso20022

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Programs before protocol version 4 converted an XML document once for each encoding declaration of the file up to its
// own. This file reconstructs the IDs that they read.

const (
	// maxStackedEncodings bounds the conversions. Each lengthens non-ASCII text, so more leave no valid ID.
	maxStackedEncodings = payment.MaxPaymentIDLength
	// maxMarkupSize bounds the raw content of an element from which an ID is reconstructed.
	maxMarkupSize = 8 * maxFieldSize
)

// MayHaveMisreadIDs reports whether a cluster that began with genesisVersion can hold such IDs. Those programs cannot open the file
// of a later one.
func MayHaveMisreadIDs(genesisVersion protocol.Version) bool {
	return genesisVersion < protocol.Version4
}

// getElementMarkup returns the unconverted content of the element that has just ended, which has no children. It
// returns an empty string for ASCII, which no conversion changes.
func (d *documentReader) getElementMarkup() string {
	markup := d.tags.markup
	if len(markup) > maxMarkupSize || !slices.ContainsFunc(markup, func(value byte) bool { return value >= utf8.RuneSelf }) {
		return ""
	}
	return string(markup[:max(0, bytes.LastIndexByte(markup, '<'))])
}

// setMisreadIDs sets MisreadID and MisreadIDCandidates of row. deriveID maps the text of the element with markup to an ID.
func (d *documentReader) setMisreadIDs(row *paymentfile.Payment, markup string, deriveID func(text string) string) {
	if markup == "" {
		return
	}
	readID := func(omittedEncodings []encoding.Encoding) (paymentID string, isValid bool) {
		text, isValid := decodeMarkup(markup, slices.Concat(omittedEncodings, d.declaredEncodings))
		paymentID = deriveID(text)
		return paymentID, isValid && payment.ValidatePaymentID(paymentID) == nil
	}
	if paymentID, isValid := readID(nil); isValid && paymentID != row.ID {
		row.MisreadID = paymentID
	}
	// The labels ISO-8859-1 and US-ASCII also select Windows-1252.
	candidateEncodings := []encoding.Encoding{charmap.Windows1252}
	if count := len(d.declaredEncodings); count > 0 && d.declaredEncodings[count-1] != charmap.Windows1252 {
		candidateEncodings = append(candidateEncodings, d.declaredEncodings[count-1])
	}
	for _, omitted := range candidateEncodings {
		previousID := ""
		for count := 1; count <= maxStackedEncodings; count++ {
			paymentID, isValid := readID(slices.Repeat([]encoding.Encoding{omitted}, count))
			// A conversion that leaves the ID unchanged does so each time.
			if !isValid || paymentID == previousID {
				break
			}
			previousID = paymentID
			if paymentID != row.ID && paymentID != row.MisreadID {
				row.MisreadIDCandidates += paymentID + "\n"
			}
		}
	}
}

// decodeMarkup converts markup from each of encodings in turn, and then resolves its character references.
func decodeMarkup(markup string, encodings []encoding.Encoding) (text string, isValid bool) {
	for _, declared := range encodings {
		var err error
		if markup, err = declared.NewDecoder().String(markup); err != nil || len(markup) > maxMarkupSize {
			return "", false
		}
	}
	err := xml.Unmarshal([]byte("<id>"+markup+"</id>"), &text)
	return strings.TrimSpace(text), err == nil && len(text) <= maxFieldSize
}
