package payment

const (
	// CreditorQueryVersion is the first protocol version that answers KindQueryCreditors.
	CreditorQueryVersion = 6
	// KindQueryCreditors is only a query. As an ordered instruction it is malformed.
	KindQueryCreditors Kind = 0x23
)

// Creditor says whom a transfer to an account pays. Its fields are encoded in order.
type Creditor struct {
	// Owner is NoMember for an account that a transfer cannot name.
	Owner int32
	// RequiresMember means that a transfer which does not name Owner gets ReasonCreditorMemberRequired.
	RequiresMember bool
}

// AppendQueryCreditors is AppendQueryOwners for a response of EncodeCreditors.
func AppendQueryCreditors(buffer []byte, accountIDs []string) []byte {
	return appendAccountQuery(buffer, KindQueryCreditors, accountIDs)
}

// DecodeQueryCreditors is the inverse of AppendQueryCreditors.
func DecodeQueryCreditors(query []byte) (accountIDs []string, isValid bool) {
	return decodeAccountQuery(query, KindQueryCreditors)
}

// EncodeCreditors returns the response to AppendQueryCreditors.
func EncodeCreditors(creditors []Creditor) []byte {
	return appendFixedValue([]byte{byte(KindQueryCreditors)}, creditors)
}

// DecodeCreditors is the inverse of EncodeCreditors. It returns ErrMalformed for any other data.
func DecodeCreditors(data []byte) ([]Creditor, error) {
	return decodeFixedList[Creditor](data, KindQueryCreditors)
}
