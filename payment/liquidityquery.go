package payment

import "encoding/binary"

// LiquidityPosition locates a funding or defunding whose identifiers the ledger holds.
type LiquidityPosition struct {
	Sequence uint64
	Index    uint32
	// Date is that of the transfer, or 0.
	Date Date
}

// AppendQueryLiquidity appends a query for the unexpired fundings and defundings of other members that the ledger
// holds from the blocks before endSequence. See DecodeLiquidityPositions. As an ordered instruction it is malformed.
func AppendQueryLiquidity(buffer []byte, endSequence uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindQueryLiquidity)), endSequence)
}

// EncodeLiquidityPositions returns the response to AppendQueryLiquidity: its kind, and the fields of each position.
func EncodeLiquidityPositions(positions []LiquidityPosition) []byte {
	encoded, _ := binary.Append([]byte{byte(KindQueryLiquidity)}, binary.LittleEndian, positions) // The type has a fixed size.
	return encoded
}

// DecodeLiquidityPositions is the inverse of EncodeLiquidityPositions. It returns ErrMalformed for any other data.
func DecodeLiquidityPositions(data []byte) ([]LiquidityPosition, error) {
	positionSize := binary.Size(LiquidityPosition{})
	if len(data)%positionSize != 1 || Kind(data[0]) != KindQueryLiquidity {
		return nil, ErrMalformed
	}
	positions := make([]LiquidityPosition, len(data)/positionSize)
	_, err := binary.Decode(data[1:], binary.LittleEndian, positions)
	return positions, err
}
