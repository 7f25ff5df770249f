package payment

import (
	"encoding/binary"
	"strings"
)

// MaxOwnerQueryAccounts bounds the accounts of AppendQueryOwners, so that it fits a query of 8 KiB.
const MaxOwnerQueryAccounts = 200

// AccountOwner is the response for one account of AppendQueryOwners.
type AccountOwner struct {
	// Member is NoMember if the account does not exist and OwnsBankCode is false.
	Member int16
	// OwnsBankCode means that Member owns every valid IBAN under the account's bank code, and that no other member may open one.
	OwnsBankCode bool
}

// OwnerListing is the response to AppendQueryOwners.
type OwnerListing struct {
	// Revision changes with every vote that moves a bank code or an account.
	Revision uint64
	Owners   []AccountOwner
}

// AppendQueryOwners appends a query for the owners of valid, normalized account IDs. See DecodeOwnerListing. As an ordered
// instruction it is malformed.
func AppendQueryOwners(buffer []byte, accountIDs []string) []byte {
	buffer = append(buffer, byte(KindQueryOwners))
	for _, id := range accountIDs {
		buffer = append(append(buffer, '\n'), id...)
	}
	return buffer
}

// ListQueriedAccounts returns the accounts of a valid instruction of KindQueryOwners.
func ListQueriedAccounts(query []byte) []string { return strings.Split(string(query), "\n")[1:] }

// EncodeOwnerListing returns the kind of the query, Revision, and the fields of each owner.
func EncodeOwnerListing(listing OwnerListing) []byte {
	return appendFixedList(binary.LittleEndian.AppendUint64([]byte{byte(KindQueryOwners)}, listing.Revision), listing.Owners)
}

// DecodeOwnerListing is the inverse of EncodeOwnerListing. It returns ErrMalformed for any other data.
func DecodeOwnerListing(data []byte) (OwnerListing, error) {
	owners, err := decodeFixedList[AccountOwner](data, KindQueryOwners, 1+8)
	if err != nil {
		return OwnerListing{}, err
	}
	return OwnerListing{Revision: binary.LittleEndian.Uint64(data[1:]), Owners: owners}, nil
}
