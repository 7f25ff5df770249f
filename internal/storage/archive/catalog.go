package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
)

// A catalog says which files a replica has verified. Its objects have names that follow from a sequence or
// a record, so nothing lists it:
//
//	ranges      the sequences of all records
//	N.page      the records that overlap the pageSpan sequences from N on
//	HASH.table  the table of a format 1 file
//	damage      the sequences whose files are known to be unreadable; only in the data directory
//	damage-copy the same, as the running replica knows them; it alone writes this, without the lock
//
// The catalog in the data directory is as trusted as the log. A signed copy in the archive survives the
// loss of that directory. A record stays true for ever, so an outdated copy does no harm.
const (
	catalogVersion = 1
	rangesName     = "ranges"
	damageName     = "damage"
	damageCopyName = "damage-copy"
	pageSpan       = 1 << 18
)

func getPageRange(sequence protocol.Sequence) storage.Ranges {
	first := sequence - sequence%pageSpan
	return storage.NewRange(first, first+pageSpan-1)
}

func getPageName(sequence protocol.Sequence) string {
	return fmt.Sprintf("%020d.page", sequence-sequence%pageSpan)
}

func getTableName(hash protocol.Hash) string { return hash.String() + ".table" }

// listPageNames iterates over the pages that overlap ranges. A name may repeat.
func listPageNames(ranges storage.Ranges) iter.Seq[string] {
	return func(yield func(string) bool) {
		for first, last := range ranges.All() {
			for sequence := first - first%pageSpan; sequence <= last; sequence += pageSpan {
				if !yield(getPageName(sequence)) {
					return
				}
			}
		}
	}
}

// record says that a file whose table has tableHash holds the committed history from name.First to through.
type record struct {
	name      FileRange
	through   protocol.Sequence
	version   uint32
	tableHash protocol.Hash
	// The result chains before and after that history let the replica verify any other file with it.
	chainBefore, chainAfter protocol.Hash
}

func (r *record) toRanges() storage.Ranges { return storage.NewRange(r.name.First, r.through) }

// page holds records, the newest first.
type page []record

// Code implements protocol.Codable.
func (p *page) Code(c *protocol.Codec) {
	protocol.ListFunc(c, (*[]record)(p), pageSpan, func(r *record) {
		protocol.Uint64(c, &r.name.First)
		protocol.Uint64(c, &r.name.Last)
		protocol.Uint64(c, &r.through)
		protocol.Uint32(c, &r.version)
		c.Fixed(r.tableHash[:])
		c.Fixed(r.chainBefore[:])
		c.Fixed(r.chainAfter[:])
	})
}

// mergePages returns newer, followed by the records of older that it does not replace.
func mergePages(newer, older page) page {
	verifiedThrough := map[FileRange]protocol.Sequence{}
	return slices.DeleteFunc(slices.Concat(newer, older), func(next record) bool {
		isReplaced := verifiedThrough[next.name] >= next.through
		verifiedThrough[next.name] = max(verifiedThrough[next.name], next.through)
		return isReplaced
	})
}

// catalog is one copy of a replica's catalog. Each object ends in a tag that authenticates its digest.
type catalog struct {
	objects ObjectStore
	prefix  string
	// owner names the cluster and the member.
	owner   string
	tagSize int
	newTag  func(signing.Digest) []byte
	isValid func(digest signing.Digest, tag []byte) bool
	// failedName is the object whose read has last failed with EIO, until RepairCatalogs takes it.
	failedName atomic.Pointer[string]
}

func getCatalogPrefix(member protocol.MemberID) string { return fmt.Sprintf("catalog/%d/", member) }

func formatCatalogOwner(clusterID protocol.Hash, member protocol.MemberID) string {
	return fmt.Sprintf("viewsync catalog %d %s %d", catalogVersion, clusterID, member)
}

func newCatalogs(config *Config, clusterID protocol.Hash) (local, signed *catalog) {
	owner := formatCatalogOwner(clusterID, config.Self)
	local = &catalog{
		objects: NewDirectory(config.Catalog, config.Self), owner: owner, tagSize: len(signing.Digest{}),
		newTag:  func(digest signing.Digest) []byte { return digest[:] },
		isValid: func(digest signing.Digest, tag []byte) bool { return bytes.Equal(digest[:], tag) },
	}
	signed = &catalog{
		objects: config.Objects, prefix: getCatalogPrefix(config.Self), owner: owner, tagSize: len(signing.Signature{}),
		newTag: func(digest signing.Digest) []byte {
			signature := config.Signer.Sign(digest)
			return signature[:]
		},
		isValid: func(digest signing.Digest, tag []byte) bool {
			return signing.VerifyStrictly(signing.Check{Key: config.getReplicaKey(), Digest: digest, Signature: signing.Signature(tag)})
		},
	}
	return local, signed
}

// computeDigest begins with a byte that is no protocol version, so it differs from every protocol statement.
func (c *catalog) computeDigest(name string, content []byte) signing.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%s %s %x", c.owner, name, sha256.Sum256(content)))
}

// readValue leaves value unchanged if the object is missing or not authentic.
func (c *catalog) readValue(ctx context.Context, name string, value protocol.Codable) error {
	content, err := c.readContent(ctx, name)
	if content == nil {
		return err
	}
	return protocol.Decode(content, value)
}

// readContent returns an object without its tag, or nil if it is missing or not authentic. A reader without the lock
// may get the size of one version and the bytes of the next, so it makes a second attempt.
func (c *catalog) readContent(ctx context.Context, name string) ([]byte, error) {
	for isLastAttempt := false; ; isLastAttempt = true {
		data, err := readObject(ctx, c.objects, c.prefix+name)
		if errors.Is(err, syscall.EIO) {
			c.failedName.Store(&name)
		}
		switch size := len(data) - c.tagSize; {
		case err != nil && (isLastAttempt || !errors.Is(err, io.EOF)):
			return nil, fmt.Errorf("read the catalog: %w", err)
		case err == nil && size > 0 && c.isValid(c.computeDigest(name, data[:size]), data[size:]):
			return data[:size], nil
		case data == nil || isLastAttempt:
			return nil, nil
		}
	}
}

func (c *catalog) writeValue(ctx context.Context, name string, value protocol.Codable) error {
	return c.writeContent(ctx, name, protocol.Encode(value))
}

func (c *catalog) writeContent(ctx context.Context, name string, content []byte) error {
	if err := c.objects.Replace(ctx, c.prefix+name, append(content, c.newTag(c.computeDigest(name, content))...)); err != nil {
		return fmt.Errorf("write the catalog: %w", err)
	}
	return nil
}

func (c *catalog) addRecords(ctx context.Context, pageName string, added page) error {
	var stored page
	if err := c.readValue(ctx, pageName, &stored); err != nil {
		return err
	}
	return c.writeValue(ctx, pageName, new(mergePages(added, stored)))
}

// addRanges is called after the pages of added are durable.
func (c *catalog) addRanges(ctx context.Context, added storage.Ranges) error {
	var stored storage.Ranges
	if err := c.readValue(ctx, rangesName, &stored); err != nil {
		return err
	}
	return c.writeValue(ctx, rangesName, new(stored.Union(added)))
}

// copyRanges adds everything that c holds about ranges to target.
func (c *catalog) copyRanges(ctx context.Context, target *catalog, ranges storage.Ranges) error {
	for pageName := range listPageNames(ranges) {
		var records page
		if err := c.readValue(ctx, pageName, &records); err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(next record) bool { return len(next.toRanges().Intersect(ranges)) == 0 })
		for _, next := range records {
			if next.version != format1Version {
				continue
			}
			var stored table
			err := c.readValue(ctx, getTableName(next.tableHash), &stored)
			if err == nil && stored.groups != nil {
				err = target.writeValue(ctx, getTableName(next.tableHash), &stored)
			}
			if err != nil {
				return err
			}
		}
		if err := target.addRecords(ctx, pageName, records); err != nil {
			return err
		}
	}
	return target.addRanges(ctx, ranges)
}
