package serve

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MongoDB is sent the last version that each transaction leaves of a document, and those before it that a rule must judge.
// A sharded cluster can take only so many in one commit: see store.MostVersions.

// errCrowded leaves a transaction to the next group.
var errCrowded = errors.New("its group has too many versions of one document")

// list adds a write to the documents, or puts it in the place of its predecessor if nothing needs to see that.
func (d *draft) list(w documentWrite) {
	at, t := placeOf(w.Table, w.Key), w.Table
	if i, again := d.listed[at]; again && !t.EveryVersion && !t.Embeds() {
		if last := &d.documents[i]; last.Row != nil && w.Row != nil && t.SameUniqueValues(last.Row, w.Row) && !t.MayHideBreach(last.Row, w.Row) {
			last.Row, last.given = w.Row, record.Merge(last.given, w.given)
			return
		}
	}
	d.listed[at], d.documents = len(d.documents), append(d.documents, w)
}

// fits reports whether a commit can take the draft's writes beside those that have been counted.
func (d *draft) fits(versions *side.Versions) bool {
	return !slices.ContainsFunc(d.documents, func(w documentWrite) bool { return !versions.Add(w.Table, w.Key, w.Row) })
}

// countVersions refuses a transaction that no commit can take, and then one that the group's cannot.
func (d *draft) countVersions() error {
	if most := d.side.Layout().MostVersions; len(d.documents) > most && !d.fits(side.NewVersions(most)) {
		return fmt.Errorf("%w: a sharded MongoDB cannot commit over %d writes of one document or unique value, and a delete, a rule or every_version needs each of these; split the transaction",
			side.ErrTooLarge, most)
	}
	if d.versions != nil && !d.fits(d.versions) {
		return errCrowded
	}
	return nil
}
