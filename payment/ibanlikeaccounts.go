package payment

const (
	// KindQueryIBANLikeAccounts is only a query, which replicas of v0.5.0 lack. As an ordered instruction it is malformed.
	KindQueryIBANLikeAccounts Kind = 0x24
	// MaxIBANLikeAccounts bounds the response to AppendQueryIBANLikeAccounts. One with this many digests may be incomplete.
	MaxIBANLikeAccounts = 1 << 15
)

// AppendQueryIBANLikeAccounts appends a query for the digests of the accounts for whose ID FindMistypedBankCode returns bankCode.
// With them a gateway tells such an account from a customer's mistyped IBAN, and names neither to a replica.
func AppendQueryIBANLikeAccounts(buffer []byte, bankCode string) []byte {
	return append(append(buffer, byte(KindQueryIBANLikeAccounts)), bankCode...)
}

// DecodeQueryIBANLikeAccounts is the inverse of AppendQueryIBANLikeAccounts.
func DecodeQueryIBANLikeAccounts(query []byte) (bankCode string, isValid bool) {
	if len(query) == 0 || Kind(query[0]) != KindQueryIBANLikeAccounts {
		return "", false
	}
	return string(query[1:]), true
}

// EncodeIBANLikeAccounts returns the response to AppendQueryIBANLikeAccounts.
func EncodeIBANLikeAccounts(digests []AccountDigest) []byte {
	return appendFixedValue([]byte{byte(KindQueryIBANLikeAccounts)}, digests)
}

// DecodeIBANLikeAccounts is the inverse of EncodeIBANLikeAccounts. It returns ErrMalformed for any other data.
func DecodeIBANLikeAccounts(data []byte) ([]AccountDigest, error) {
	return decodeFixedList[AccountDigest](data, KindQueryIBANLikeAccounts)
}
