package payment

import "bytes"

// liquidityLookupPrefix is a valid query by itself, so replicas of v0.5.0 respond to any longer one with ReasonMalformed.
var liquidityLookupPrefix = AppendQueryLiquidity(nil, 0)

// AppendLiquidityLookup appends a query for the unexpired funding or defunding of another agent that has the payment ID or
// UETR subject. The response is a LiquidityListing with at most one position. It is empty unless the caller is the settlement agent.
func AppendLiquidityLookup(buffer []byte, subject Subject) []byte {
	buffer = append(buffer, liquidityLookupPrefix...)
	buffer = append(buffer, byte(subject.Kind))
	return append(buffer, subject.Text...)
}

// DecodeLiquidityLookup is the inverse of AppendLiquidityLookup.
func DecodeLiquidityLookup(data []byte) (subject Subject, isValid bool) {
	data, hasPrefix := bytes.CutPrefix(data, liquidityLookupPrefix)
	if !hasPrefix || len(data) == 0 {
		return Subject{}, false
	}
	subject = Subject{Kind: SubjectKind(data[0]), Text: string(data[1:])}
	return subject, subject.Kind == SubjectPaymentID || subject.Kind == SubjectUETR
}
