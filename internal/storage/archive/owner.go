package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
)

// ownerName is the object that names the cluster of a location. It holds a fileHeader and its checksum.
const ownerName = "catalog/cluster"

// ErrForeignArchive means that the archive location is in use by another cluster.
var ErrForeignArchive = errors.New("the archive belongs to another cluster")

// claimLocation precedes a write. In another cluster's location, a new file would fail that cluster's audit, and the
// signed catalog would replace its own. The first writer creates ownerName, which decides from then on.
func (a *Archive) claimLocation(ctx context.Context) error {
	hasOwner, err := a.checkOwner(ctx)
	if hasOwner || err != nil {
		return err
	}
	// Releases up to v0.4.0 did not write ownerName.
	unauthenticName, err := a.findUnauthenticCatalog(ctx)
	if err != nil {
		return err
	}
	if a.hasListingFailed && unauthenticName == "" {
		return nil // A failing listing stops no archiving unless there is a catalog to lose.
	}
	if err := a.checkExistingObjects(ctx, unauthenticName); err != nil {
		return err
	}
	return a.writeOwner(ctx)
}

// checkOwner returns ErrForeignArchive if ownerName names another cluster. A damaged object names none.
func (a *Archive) checkOwner(ctx context.Context) (hasOwner bool, _ error) {
	data, err := readObject(ctx, a.config.Objects, ownerName)
	if err != nil && !errors.Is(err, syscall.EIO) {
		return false, fmt.Errorf("read the archive's cluster: %w", err)
	}
	var header fileHeader
	content, isValid := storage.CutChecksum(0, data)
	isValid = isValid && protocol.Decode(content, &header) == nil
	if !isValid {
		return false, nil
	}
	return true, a.checkClusterID(ownerName, header.clusterID)
}

func (a *Archive) checkClusterID(objectName string, clusterID protocol.Hash) error {
	if clusterID == a.clusterID {
		return nil
	}
	return fmt.Errorf("%w: %s has cluster %s, expected %s; keep its files, and give this cluster its own directory or prefix",
		ErrForeignArchive, objectName, clusterID, a.clusterID)
}

func (a *Archive) writeOwner(ctx context.Context) error {
	err := a.config.Objects.Put(ctx, ownerName, func(output io.Writer) error {
		_, err := output.Write(a.encodeFileHeader())
		return err
	})
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Another replica was faster, or the object is damaged.
	hasOwner, err := a.checkOwner(ctx)
	if hasOwner || err != nil {
		return err
	}
	return a.config.Objects.Replace(ctx, ownerName, a.encodeFileHeader())
}

// findUnauthenticCatalog returns the name of a catalog that this cluster has not signed, or "". The member's own catalog
// decides if it exists. Otherwise one authentic catalog suffices, since another may have a key of a later epoch.
func (a *Archive) findUnauthenticCatalog(ctx context.Context) (name string, _ error) {
	memberCount := max(a.config.GetEpochs().Latest().MemberCount(), int(a.config.Self)+1)
	for offset := range memberCount {
		member := protocol.MemberID((int(a.config.Self) + offset) % memberCount)
		candidate := getCatalogPrefix(member) + rangesName
		data, err := readObject(ctx, a.config.Objects, candidate)
		switch {
		case err != nil:
			return "", fmt.Errorf("read the catalog: %w", err)
		case data == nil:
		case a.isSignedByMember(member, data):
			return "", nil
		case member == a.config.Self:
			return candidate, nil
		default:
			name = candidate
		}
	}
	return name, nil
}

// isSignedByMember reports whether data is the object rangesName of member, under its current or any retired key.
func (a *Archive) isSignedByMember(member protocol.MemberID, data []byte) bool {
	size := len(data) - len(signing.Signature{})
	if size <= 0 {
		return false
	}
	signed := catalog{owner: formatCatalogOwner(a.clusterID, member)}
	check := signing.Check{Digest: signed.computeDigest(rangesName, data[:size]), Signature: signing.Signature(data[size:])}
	epochs := a.config.GetEpochs()
	for epoch := range epochs.Latest().Epoch + 1 {
		members := epochs.GetCommittee(epoch).Members
		if int(member) >= len(members) || members[member].ReplicaKey == check.Key {
			continue
		}
		check.Key = members[member].ReplicaKey
		if signing.VerifyStrictly(check) {
			return true
		}
	}
	return false
}

// checkExistingObjects decides whether a location without ownerName is another cluster's, from the verified files, the
// headers of the first and the last file, and the result of findUnauthenticCatalog.
func (a *Archive) checkExistingObjects(ctx context.Context, unauthenticName string) error {
	files, err := a.ListFiles(ctx)
	if err != nil {
		return err
	}
	if len(files) > 2 {
		files = []FileRange{files[0], files[len(files)-1]}
	}
	hasOwnFile := len(a.ListRanges()) > 0
	if hasOwnFile && unauthenticName == "" {
		return nil
	}
	var foreignFileError error
	for _, name := range files {
		var header fileHeader
		unverified := &file{objects: a.config.Objects, name: name}
		err := wrapFileError(name, unverified.readValue(ctx, 0, int64(fileHeaderSize), &header))
		switch {
		case IsOffline(err) || IsInvalid(err):
		case err != nil:
			return err
		case header.clusterID == a.clusterID:
			hasOwnFile = true
		default:
			foreignFileError = a.checkClusterID(name.GetFileName(), header.clusterID)
		}
	}
	switch {
	case hasOwnFile && unauthenticName == "":
		return nil // A stray file stops no archiving.
	case foreignFileError != nil:
		return foreignFileError
	case !hasOwnFile && unauthenticName != "":
		return fmt.Errorf("%w: no key of this cluster has signed %s; give this cluster its own directory or prefix, or delete that object if it is this cluster's and damaged",
			ErrForeignArchive, unauthenticName)
	}
	return nil
}
