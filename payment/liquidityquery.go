package payment

import "encoding/binary"

// liquidityHeaderSize covers the kind and the flags in the encoding of a LiquidityListing.
const liquidityHeaderSize = 2

const (
	liquidityHasEvictedFlag = 1 << iota
	liquidityIsAgentFlag
)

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
	// IsAgent means that the caller is the settlement agent. Only the response to AppendLiquidityLookup has it.
	IsAgent bool
}

// AppendQueryLiquidity appends a query for the unexpired fundings and defundings of other members in the blocks
// before endSequence. See DecodeLiquidityListing. As an ordered instruction it is malformed.
func AppendQueryLiquidity(buffer []byte, endSequence uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindQueryLiquidity)), endSequence)
}

// EncodeLiquidityListing returns the kind of the query, a byte of flags, and the fields of each position.
func EncodeLiquidityListing(listing LiquidityListing) []byte {
	var flags byte
	if listing.HasEvicted {
		flags |= liquidityHasEvictedFlag
	}
	if listing.IsAgent {
		flags |= liquidityIsAgentFlag
	}
	return appendFixedValue([]byte{byte(KindQueryLiquidity), flags}, listing.Positions)
}

// DecodeLiquidityListing is the inverse of EncodeLiquidityListing. It returns ErrMalformed for any other data.
func DecodeLiquidityListing(data []byte) (LiquidityListing, error) {
	positionSize := binary.Size(LiquidityPosition{})
	if len(data)%positionSize != liquidityHeaderSize || Kind(data[0]) != KindQueryLiquidity || data[1] > liquidityHasEvictedFlag|liquidityIsAgentFlag {
		return LiquidityListing{}, ErrMalformed
	}
	listing := LiquidityListing{
		Positions:  make([]LiquidityPosition, len(data)/positionSize),
		HasEvicted: data[1]&liquidityHasEvictedFlag != 0,
		IsAgent:    data[1]&liquidityIsAgentFlag != 0,
	}
	_, err := binary.Decode(data[liquidityHeaderSize:], binary.LittleEndian, listing.Positions)
	return listing, err
}
