package protocol

import "crypto/sha256"

// FetchID pairs a repair request with its response. A response that holds nothing is a refusal.
type FetchID struct {
	ID uint64
}

// GetFetchID returns the ID.
func (f *FetchID) GetFetchID() *FetchID { return f }

// FetchMessage is a repair request or response.
type FetchMessage interface {
	Message
	GetFetchID() *FetchID
}

// responseKinds holds the kind that answers each request for data.
var responseKinds = map[Kind]Kind{
	KindLaneRequest:     KindLaneResponse,
	KindHeaderRequest:   KindHeaderResponse,
	KindBatchRequest:    KindBatchResponse,
	KindManifestRequest: KindManifestResponse,
	KindChunkRequest:    KindChunkResponse,
	KindHistoryRequest:  KindHistoryResponse,
}

var reliableKinds = func() (isReliable [KindCount]bool) {
	for request, response := range responseKinds {
		isReliable[request] = true
		isReliable[response] = true
	}
	return isReliable
}()

// IsReliable reports whether k is a request for data or its response, which no send queue may drop.
func (k Kind) IsReliable() bool { return reliableKinds[k] }

// NewRefusal returns the response to request that holds nothing.
func NewRefusal(request FetchMessage) FetchMessage {
	refusal := kinds[responseKinds[request.Kind()]].newMessage().(FetchMessage)
	*refusal.GetFetchID() = *request.GetFetchID()
	return refusal
}

// HeaderRequest asks for the block with Hash at Sequence and up to Count-1 of its ancestors.
type HeaderRequest struct {
	FetchID
	Sequence Sequence
	Hash     Hash
	Count    uint16
}

// Code implements Codable.
func (r *HeaderRequest) Code(c *Codec) {
	Uint64(c, &r.ID)
	Uint64(c, &r.Sequence)
	c.Fixed(r.Hash[:])
	Uint16(c, &r.Count)
}

// HeaderResponse holds headers by descending sequence.
type HeaderResponse struct {
	FetchID
	Headers []*Block
}

// Code implements Codable.
func (r *HeaderResponse) Code(c *Codec) {
	Uint64(c, &r.ID)
	PointerList(c, &r.Headers, MaxFetchItems)
}

// BatchLocation names the batch at Index of a block.
type BatchLocation struct {
	Sequence Sequence
	Index    uint16
	Digest   Hash
}

// Code implements Codable.
func (l *BatchLocation) Code(c *Codec) {
	Uint64(c, &l.Sequence)
	Uint16(c, &l.Index)
	c.Fixed(l.Digest[:])
}

// BatchRequest asks for batches of proposed or committed blocks.
type BatchRequest struct {
	FetchID
	Locations []BatchLocation
}

// Code implements Codable.
func (r *BatchRequest) Code(c *Codec) {
	Uint64(c, &r.ID)
	List(c, &r.Locations, MaxFetchItems)
}

// BatchResponse holds the requested batches that the sender has. A sender that reads them from disk
// sets only Batch.Encoded.
type BatchResponse struct {
	FetchID
	Batches []*Batch
}

// Code implements Codable.
func (r *BatchResponse) Code(c *Codec) {
	Uint64(c, &r.ID)
	codeDetachedBatches(c, &r.Batches)
}

// ManifestRequest asks for the manifest with Root and pins its snapshot.
type ManifestRequest struct {
	FetchID
	Root Hash
}

// Code implements Codable.
func (r *ManifestRequest) Code(c *Codec) {
	Uint64(c, &r.ID)
	c.Fixed(r.Root[:])
}

// ManifestResponse answers a ManifestRequest.
type ManifestResponse struct {
	FetchID
	Manifest *Manifest
}

// Code implements Codable.
func (r *ManifestResponse) Code(c *Codec) {
	Uint64(c, &r.ID)
	Optional(c, &r.Manifest)
}

// ChunkSelector names the chunk at Index of a manifest.
type ChunkSelector struct {
	Index uint32
	// HasBase is set if the sender holds the chunk as it was after block Base, and accepts a difference.
	HasBase bool
	Base    Sequence
}

// Code implements Codable.
func (s *ChunkSelector) Code(c *Codec) {
	Uint32(c, &s.Index)
	c.Bool(&s.HasBase)
	Uint64(c, &s.Base)
}

// ChunkRequest asks for chunks of the snapshot with Root and renews its pin.
type ChunkRequest struct {
	FetchID
	Root   Hash
	Chunks []ChunkSelector
}

// Code implements Codable.
func (r *ChunkRequest) Code(c *Codec) {
	Uint64(c, &r.ID)
	c.Fixed(r.Root[:])
	List(c, &r.Chunks, MaxFetchItems)
}

// ChunkResponse holds a prefix of the requested chunks, encoded by package chunkcodec.
type ChunkResponse struct {
	FetchID
	// FirstIndex is that of the first requested chunk.
	FirstIndex uint32
	Chunks     [][]byte
}

// Code implements Codable.
func (r *ChunkResponse) Code(c *Codec) {
	Uint64(c, &r.ID)
	Uint32(c, &r.FirstIndex)
	ListFunc(c, &r.Chunks, MaxFetchItems, func(chunk *[]byte) { c.Bytes(chunk, 2*MaxChunkSize) })
}

// HistoryContent selects what a HistoryResponse holds for each sequence.
type HistoryContent uint8

// Contents.
const (
	// HistoryFull is the block and its results.
	HistoryFull HistoryContent = iota
	// HistoryBlocks is the block alone. Any results are ignored.
	HistoryBlocks
	// HistoryLinks is a HistoryLink.
	HistoryLinks
)

// HistoryRequest asks for history from Last down to First.
type HistoryRequest struct {
	FetchID
	First   Sequence
	Last    Sequence
	Content HistoryContent
	// SizeLimit is the size in bytes from which the response takes no further sequence.
	SizeLimit uint32
}

// Code implements Codable.
func (r *HistoryRequest) Code(c *Codec) {
	Uint64(c, &r.ID)
	Uint64(c, &r.First)
	Uint64(c, &r.Last)
	Uint8(c, &r.Content)
	Uint32(c, &r.SizeLimit)
}

// ExecutedBlock is a committed block with its results.
type ExecutedBlock struct {
	FullBlock
	Results BlockResults
}

// Code implements Codable.
func (b *ExecutedBlock) Code(c *Codec) {
	b.FullBlock.Code(c)
	b.Results.Code(c)
}

// HistoryLink is what it takes to follow both hash chains past a block, without its batches and results.
type HistoryLink struct {
	Header                     *Block
	PreviousChain, ResultsHash Hash
}

// NewHistoryLink returns the link of an executed block.
func NewHistoryLink(header *Block, results BlockResults) HistoryLink {
	return HistoryLink{Header: header, PreviousChain: results.PreviousChain, ResultsHash: sha256.Sum256(results.Data)}
}

// Code implements Codable.
func (l *HistoryLink) Code(c *Codec) {
	Pointer(c, &l.Header)
	c.Fixed(l.PreviousChain[:])
	c.Fixed(l.ResultsHash[:])
}

// GetResultChain returns the result chain after the block.
func (l *HistoryLink) GetResultChain() Hash {
	return hashResultChain(l.PreviousChain, l.Header.Hash, l.ResultsHash)
}

// HistoryResponse holds consecutive blocks, or their links, by descending sequence.
type HistoryResponse struct {
	FetchID
	Blocks []ExecutedBlock
	Links  []HistoryLink
}

// Code implements Codable.
func (r *HistoryResponse) Code(c *Codec) {
	Uint64(c, &r.ID)
	List(c, &r.Blocks, MaxFetchItems)
	List(c, &r.Links, MaxFetchItems)
}
