package payment

import "crypto/sha256"

const (
	// AccountDigestVersion is the first protocol version that answers KindQueryAccountDigests.
	AccountDigestVersion = 6
	// KindQueryAccountDigests is only a query. As an ordered instruction it is malformed.
	KindQueryAccountDigests Kind = 0x22
)

// AccountDigest identifies the account on the ledger that is under a mapped bank code. A customer's IBAN under that code
// can have the same BankCodeOwner.FirstAccountHash, but not the same digest. MaxListedBankCodes of them fit a response of 1 MiB.
type AccountDigest [16]byte

// NewAccountDigest returns the digest of a normalized ID.
func NewAccountDigest(id string) AccountDigest {
	digest := sha256.Sum256([]byte(id))
	return AccountDigest(digest[:])
}

// AppendQueryAccountDigests appends a query for the digests of the accounts under all mapped bank codes.
func AppendQueryAccountDigests(buffer []byte) []byte {
	return append(buffer, byte(KindQueryAccountDigests))
}

// IsQueryAccountDigests reports whether query is that of AppendQueryAccountDigests.
func IsQueryAccountDigests(query []byte) bool {
	return len(query) == 1 && Kind(query[0]) == KindQueryAccountDigests
}

// EncodeAccountDigests returns the response to AppendQueryAccountDigests.
func EncodeAccountDigests(digests []AccountDigest) []byte {
	return appendFixedValue([]byte{byte(KindQueryAccountDigests)}, digests)
}

// DecodeAccountDigests is the inverse of EncodeAccountDigests. It returns ErrMalformed for any other data.
func DecodeAccountDigests(data []byte) ([]AccountDigest, error) {
	return decodeFixedList[AccountDigest](data, KindQueryAccountDigests)
}
