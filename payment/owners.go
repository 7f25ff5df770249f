package payment

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
)

const (
	// MaxOwnerQueryAccounts bounds the accounts of AppendQueryOwners, so that it fits a query of 8 KiB.
	MaxOwnerQueryAccounts = 200
	// MaxListedBankCodes bounds BankCodeListing.Codes, so that the listing fits a response of 1 MiB.
	MaxListedBankCodes = 40_000
)

// AppendQueryOwners appends a query for the owners of valid, normalized account IDs. See DecodeOwners. As an ordered
// instruction it is malformed.
func AppendQueryOwners(buffer []byte, accountIDs []string) []byte {
	return appendAccountQuery(buffer, KindQueryOwners, accountIDs)
}

func appendAccountQuery(buffer []byte, kind Kind, accountIDs []string) []byte {
	buffer = append(buffer, byte(kind))
	for _, id := range accountIDs {
		buffer = append(append(buffer, '\n'), id...)
	}
	return buffer
}

// DecodeQueryOwners is the inverse of AppendQueryOwners.
func DecodeQueryOwners(query []byte) (accountIDs []string, isValid bool) {
	return decodeAccountQuery(query, KindQueryOwners)
}

func decodeAccountQuery(query []byte, kind Kind) (accountIDs []string, isValid bool) {
	if len(query) == 0 || Kind(query[0]) != kind || bytes.Count(query, []byte{'\n'}) > MaxOwnerQueryAccounts {
		return nil, false
	}
	parts := strings.Split(string(query), "\n")
	for _, id := range parts[1:] {
		if !accountIDRule.accepts([]byte(id), false) {
			return nil, false
		}
	}
	return parts[1:], len(parts[0]) == 1
}

// EncodeOwners returns the response to AppendQueryOwners. An account that a transfer cannot name has NoMember.
func EncodeOwners(owners []int32) []byte {
	return appendFixedValue([]byte{byte(KindQueryOwners)}, owners)
}

// DecodeOwners is the inverse of EncodeOwners. It returns ErrMalformed for any other data.
func DecodeOwners(data []byte) ([]int32, error) { return decodeFixedList[int32](data, KindQueryOwners) }

// PaddedBankCode is a bank code and zeros.
type PaddedBankCode [14]byte

// BankCodeOwner describes the valid IBANs under Code.
type BankCodeOwner struct {
	Code PaddedBankCode
	// HasOwner means that every such IBAN that exists or can be opened belongs to Member.
	HasOwner bool
	Member   uint16
	// IsMapped means that those IBANs settle on a settlement account of Member. It never ends.
	IsMapped bool
	// HasSeveralAccounts means that Code can never be mapped.
	HasSeveralAccounts bool
	// FirstAccountHash is HashAccountID of the first account under Code, or 0 if there is none. See also AccountDigest.
	FirstAccountHash uint32
}

// HashAccountID returns a nonzero hash of a normalized ID. With it a gateway recognizes an account without naming it to a replica.
func HashAccountID(id string) uint32 { return max(crc32.ChecksumIEEE([]byte(id)), 1) }

// FormerMember is a member that has left the cluster. Owner owns its accounts: itself, until a vote reassigns them.
type FormerMember struct{ Member, Owner uint16 }

// BankCodeListing tells a gateway the owners of most creditors.
type BankCodeListing struct {
	// Revision is a hash of the other fields, and is not 0.
	Revision uint64
	// HasOtherIDs means that an account whose ID is not a valid IBAN can be paid without naming its member.
	HasOtherIDs   bool
	FormerMembers []FormerMember
	Codes         []BankCodeOwner
}

type bankCodeListingHeader struct {
	Kind                         Kind
	Revision                     uint64
	HasOtherIDs                  bool
	FormerMemberCount, CodeCount uint16
}

// AppendQueryBankCodes appends a query whose response is the query itself if knownRevision is current, and otherwise
// that of EncodeBankCodeListing. As an ordered instruction it is malformed.
func AppendQueryBankCodes(buffer []byte, knownRevision uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindQueryBankCodes)), knownRevision)
}

// DecodeQueryBankCodes is the inverse of AppendQueryBankCodes.
func DecodeQueryBankCodes(query []byte) (knownRevision uint64, isValid bool) {
	if len(query) != 1+8 || Kind(query[0]) != KindQueryBankCodes {
		return 0, false
	}
	return binary.LittleEndian.Uint64(query[1:]), true
}

// EncodeBankCodeListing returns the kind of the query, Revision, HasOtherIDs, the lengths of both lists (2 bytes each), and
// the fields of their elements.
func EncodeBankCodeListing(listing *BankCodeListing) []byte {
	header := bankCodeListingHeader{KindQueryBankCodes, listing.Revision, listing.HasOtherIDs, uint16(len(listing.FormerMembers)), uint16(len(listing.Codes))}
	return appendFixedValue(appendFixedValue(appendFixedValue(nil, &header), listing.FormerMembers), listing.Codes)
}

// DecodeBankCodeListing is the inverse of EncodeBankCodeListing. It returns ErrMalformed for any other data.
func DecodeBankCodeListing(data []byte) (*BankCodeListing, error) {
	reader := bytes.NewReader(data)
	var header bankCodeListingHeader
	if binary.Read(reader, binary.LittleEndian, &header) != nil || header.Kind != KindQueryBankCodes {
		return nil, ErrMalformed
	}
	listing := &BankCodeListing{
		Revision: header.Revision, HasOtherIDs: header.HasOtherIDs,
		FormerMembers: make([]FormerMember, header.FormerMemberCount), Codes: make([]BankCodeOwner, header.CodeCount),
	}
	hasLists := binary.Read(reader, binary.LittleEndian, listing.FormerMembers) == nil && binary.Read(reader, binary.LittleEndian, listing.Codes) == nil
	if !hasLists || reader.Len() > 0 {
		return nil, ErrMalformed
	}
	return listing, nil
}
