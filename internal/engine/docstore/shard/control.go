package shard

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// control says who may do what. It is replaced whole, and never changed.
type control struct {
	Migration string     `json:"migration"`
	Fence     side.Fence `json:"fence"`
	// Ended holds each earlier migration's last fence: Live or Retired. It is
	// zero if the migration ended before the shard had joined it.
	Ended map[string]side.Fence `json:"ended"`
	// Revisions holds the latest revision of each migration's plan that a command has named.
	Revisions map[string]uint64 `json:"revisions,omitempty"`
	// Epochs are the latest of the log, in order.
	Epochs []epoch `json:"epochs,omitempty"`
	// No transaction that began before ExpiredMicros can commit here, since its abort may have been dropped.
	ExpiredMicros uint64 `json:"expired_micros,omitempty"`

	collections map[string]*collection
	// gaps is this replica's own, and changes outside the log.
	gaps map[string]gap
}

type collection struct {
	*pb.Collection
	// shape is enough of a table to give a key's slot.
	shape record.Table
}

func newCollection(declared *pb.Collection) *collection {
	c := &collection{Collection: declared}
	for i, typ := range declared.IdTypes {
		c.shape.Columns = append(c.shape.Columns, record.Column{Type: record.Type(typ)})
		c.shape.Key = append(c.shape.Key, i)
	}
	for _, field := range declared.ShardKey {
		c.shape.ShardKey = append(c.shape.ShardKey, int(field))
	}
	return c
}

func (p Place) checkKey(c *collection, key record.Key) error {
	if home := record.PartOf(c.shape.Slot(key), p.Shards); home != p.Shard {
		return fmt.Errorf("%w: a key of collection %q belongs on shard %d, not on shard %d", side.ErrInvalid, c.Name, home, p.Shard)
	}
	return nil
}

func readControl(r pebble.Reader) (*control, error) {
	c := &control{Ended: map[string]side.Fence{}, collections: map[string]*collection{}, gaps: map[string]gap{}}
	value, err := get(r, migrationSpace.first())
	if value != nil {
		err = json.Unmarshal(value, c)
	}
	if err != nil {
		return nil, err
	}
	_, walkErr := collectionSpace.all().walk(r, true, func(_, value []byte) bool {
		declared := new(pb.Collection)
		err = proto.Unmarshal(value, declared)
		c.collections[declared.Name] = newCollection(declared)
		return err == nil
	})
	if err = errors.Join(err, walkErr); err != nil {
		return c, err
	}
	_, walkErr = gapSpace.all().walk(r, true, func(key, value []byte) bool {
		c.gaps[string(key[1:len(key)-1])], err = decodeGap(value)
		return err == nil
	})
	return c, errors.Join(err, walkErr)
}

func (c *control) in(migration string) bool { return migration != "" && migration == c.Migration }

// require refuses unless the shard is in this migration.
func (c *control) require(migration string) error {
	if c.in(migration) {
		return nil
	}
	if last := c.Ended[migration]; last.Step == side.Retired {
		return &side.FencedError{Fence: last}
	}
	return side.ErrNotPrepared
}

func (c *control) requireStandby() error {
	if c.Fence.Step != side.Standby {
		return &side.FencedError{Fence: c.Fence}
	}
	return nil
}

func (c *control) covers(declared *collection) bool {
	return declared != nil && c.in(declared.Migration)
}

// migrated returns a collection of the migration.
func (c *control) migrated(name string) (*collection, error) {
	if declared := c.collections[name]; c.covers(declared) {
		return declared, nil
	}
	return nil, fmt.Errorf("%w: collection %q is not in the migration", side.ErrInvalid, name)
}

// admission returns the fence's answer to one caller's transactions.
func (c *control) admission(migration string, knownAttempt uint64) func([]wire.Item) error {
	if migration != "" && c.Ended[migration].Step == 0 && !c.in(migration) {
		return func([]wire.Item) error { return side.ErrNotPrepared }
	}
	return func(txn []wire.Item) error {
		for _, op := range txn {
			switch declared := c.collections[string(op.Collection)]; {
			case declared != nil && c.Ended[migration].Step == side.Retired: // a later migration may map the collection otherwise
				return &side.FencedError{Fence: c.Ended[migration]}
			case c.covers(declared) && !c.Fence.Serves(slices.ContainsFunc(txn, writes), knownAttempt):
				return &side.FencedError{Fence: c.Fence}
			case declared != nil && declared.ClosedBy != nil:
				return &side.FencedError{Fence: wire.Fence(declared.ClosedBy)}
			}
		}
		return nil
	}
}

// obstacle says why the shard cannot join a migration, if it cannot.
func (c *control) obstacle(migration string) string {
	switch _, ended := c.Ended[migration]; {
	case ended:
		return fmt.Sprintf("migration %q has ended here", migration)
	case c.Migration != "" && c.Migration != migration:
		return fmt.Sprintf("it is in another migration, %q", c.Migration)
	}
	return ""
}

// inTheWay reports whether a collection holds documents that a copy would destroy.
func (c *control) inTheWay(r source, name string) (bool, error) {
	if declared := c.collections[name]; c.covers(declared) || declared != nil && declared.ClosedBy != nil {
		return false, nil
	}
	first, err := documentSpace.whole(name).documents(r, false, func([]byte, found) bool { return false })
	return first != nil, err
}

func (u *update) changeControl(change func(*control)) {
	next := *u.control
	change(&next)
	value, err := json.Marshal(&next)
	u.note(err)
	u.set(migrationSpace.first(), value)
	u.control = &next
}

func (u *update) setCollections(list []*pb.Collection) {
	u.changeControl(func(c *control) {
		c.collections = maps.Clone(c.collections)
		for _, declared := range list {
			c.collections[declared.Name] = newCollection(declared)
			u.setMessage(collectionSpace.key(declared.Name, nil), declared)
		}
	})
}

func (u *update) prepare(migration string, list []*pb.Collection) error {
	switch obstacle := u.control.obstacle(migration); {
	case migration == "":
		return fmt.Errorf("%w: no migration is named", side.ErrInvalid)
	case obstacle != "":
		return fmt.Errorf("%w: %s", side.ErrInvalid, obstacle)
	case u.control.in(migration):
		return nil
	}
	u.changeControl(func(c *control) { c.Migration, c.Fence = migration, side.Fence{Step: side.Standby} })
	u.progress.Changes = changeLog{Start: u.progress.Applied}
	return u.declare(list)
}

func (u *update) declare(list []*pb.Collection) error {
	for _, declared := range list {
		if err := checkName(declared.Name); err != nil {
			return err
		}
		if occupied, err := u.control.inTheWay(u.shard.db, declared.Name); err != nil {
			return err
		} else if occupied {
			return fmt.Errorf("%w: collection %q already holds documents", side.ErrInvalid, declared.Name)
		}
		declared.Migration, declared.ClosedBy = u.control.Migration, nil
	}
	u.setCollections(list)
	return nil
}

func (u *update) retire(migration string, live bool) error {
	if !u.control.in(migration) {
		if _, ended := u.control.Ended[migration]; !ended && migration != "" {
			u.noteEnded(migration, side.Fence{}) // A Prepare may still be on its way.
		}
		return nil
	}
	last := side.Fence{Attempt: u.control.Fence.Attempt, Step: side.Live}
	if !live {
		last.Step = side.Retired
	}
	var closed []*pb.Collection
	for name, declared := range u.control.collections {
		if !u.control.covers(declared) {
			continue
		}
		u.tally(name).Gate = side.Gate{}
		if !live {
			closed = append(closed, proto.CloneOf(declared.Collection))
			closed[len(closed)-1].ClosedBy = wire.FenceMessage(last)
		}
	}
	u.setCollections(closed)
	u.changeControl(func(c *control) { c.Migration, c.Fence = "", side.Fence{} })
	u.noteEnded(migration, last)
	for _, made := range []space{changeSpace, markSpace, cursorSpace} {
		u.clear(made.all())
	}
	u.progress.Changes = changeLog{Start: u.progress.Applied}
	return nil
}

func (u *update) noteEnded(migration string, last side.Fence) {
	u.changeControl(func(c *control) {
		c.Ended = maps.Clone(c.Ended)
		c.Ended[migration] = last
	})
}

func (u *update) moveFence(to side.Fence) error {
	if to.Step < side.Frozen || to.Step > side.Retired {
		return fmt.Errorf("%w: no fence is %s", side.ErrInvalid, to.Step)
	}
	if !u.control.Fence.Admits(to) {
		return &side.FencedError{Fence: u.control.Fence}
	}
	u.changeControl(func(c *control) { c.Fence = to })
	if to.Step == side.Frozen || to.Step == side.Sealed {
		u.logRun(0, 0, nil)
	}
	if to.Step <= side.Closed {
		for _, in := range u.shard.pending.intents {
			u.result.Unsettled = u.result.Unsettled || u.control.mustSettle(in, to.Step)
		}
	}
	return nil
}
