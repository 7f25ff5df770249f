package payment

// PeekIsPayment reports whether a valid instruction is a transfer of PurposePayment in a layout from protocol version 2
// on. It reads only the first byte.
func PeekIsPayment(instruction []byte) bool {
	return len(instruction) > 0 && instruction[0] >= compactTag
}
