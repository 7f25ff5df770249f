package payment

import "encoding/binary"

// liquidityHeaderSize covers the kind and HasEvicted in the encoding of a LiquidityListing.
const liquidityHeaderSize = 2

// LiquidityPosition locates a funding or defunding whose identifiers the ledger holds.
type LiquidityPosition struct {
	Sequence uint64
	Index    uint32
}

// LiquidityListing is the response to AppendQueryLiquidity.
type LiquidityListing struct {
	Positions []LiquidityPosition
	// HasEvicted means that Positions may lack unexpired transfers, because the ledger has evicted their records.
	HasEvicted bool
}

// AppendQueryLiquidity appends a query for the unexpired fundings and defundings of other members in the blocks
// before endSequence. See DecodeLiquidityListing. As an ordered instruction it is malformed.
func AppendQueryLiquidity(buffer []byte, endSequence uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindQueryLiquidity)), endSequence)
}

// EncodeLiquidityListing returns the kind of the query, HasEvicted, and the fields of each position.
func EncodeLiquidityListing(listing LiquidityListing) []byte {
	// Both types have a fixed size, so binary.Append cannot fail.
	encoded, _ := binary.Append([]byte{byte(KindQueryLiquidity)}, binary.LittleEndian, listing.HasEvicted)
	encoded, _ = binary.Append(encoded, binary.LittleEndian, listing.Positions)
	return encoded
}

// DecodeLiquidityListing is the inverse of EncodeLiquidityListing. It returns ErrMalformed for any other data.
func DecodeLiquidityListing(data []byte) (LiquidityListing, error) {
	positionSize := binary.Size(LiquidityPosition{})
	if len(data)%positionSize != liquidityHeaderSize || Kind(data[0]) != KindQueryLiquidity || data[1] > 1 {
		return LiquidityListing{}, ErrMalformed
	}
	listing := LiquidityListing{Positions: make([]LiquidityPosition, len(data)/positionSize), HasEvicted: data[1] == 1}
	_, err := binary.Decode(data[liquidityHeaderSize:], binary.LittleEndian, listing.Positions)
	return listing, err
}
