package api

// GatewayStatusHeader repeats the HTTP status in every response that a gateway writes, so that a client can tell it from
// one that a proxy wrote or changed. A v0.4.0 gateway does not send it.
const GatewayStatusHeader = "Viewsync-Gateway-Status"

const (
	// FenceHeader holds the fencing token of a request, or in an error response the one for its resend.
	FenceHeader = "Viewsync-Fence"
	// BusinessDayHeader accompanies BatchSequenceHeader. The attempts of the batch refuse any later date.
	BusinessDayHeader = "Viewsync-Business-Day"
	// BatchSequenceHeader holds the block after which the refusals of a batch are repeated, or 0 until an error response has set it.
	BatchSequenceHeader = "Viewsync-Batch-Sequence"
	// InitialFencingToken is the token of a caller that has none yet.
	InitialFencingToken = "0.0"
)

// StatusSequenceHeader identifies all attempts of one change, and orders it among the status changes of its account, or among the
// settings of its member. A call with the value 0 changes nothing, and gets the value for the attempts as an IssuedSequence.
const StatusSequenceHeader = "Viewsync-Status-Sequence"
