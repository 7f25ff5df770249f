package payment

// PeekIsPayment reports whether a valid instruction is a transfer of PurposePayment in a layout from protocol version 2
// on. It reads only the first byte.
func PeekIsPayment(instruction []byte) bool {
	return len(instruction) > 0 && instruction[0] >= compactTag
}

// PeekIsCompactPayment reports whether data begins as a payment in the compact layout does.
func PeekIsCompactPayment(data []byte) bool {
	return len(data) > 0 && data[0] >= compactTag && data[0] < transferTag
}
