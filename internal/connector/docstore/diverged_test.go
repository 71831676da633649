package docstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// startWithTwoTables returns one live shard of three replicas.
func startWithTwoTables(t *testing.T) *fixture {
	t.Parallel()
	columns := []record.Column{{Name: "id", Type: record.Int64}, {Name: "amount", Type: record.Int64}}
	f := start(t, 1, 3, &record.Table{Name: "accounts", Key: []int{0}, Columns: columns}, &record.Table{Name: "payments", Key: []int{0}, Columns: columns})
	f.fence(side.Fence{Attempt: 1, Step: side.Live})
	f.settled()
	return f
}

// loseAccount has a node silently lose the account of its own number, whose key and row it returns.
func (f *fixture) loseAccount(node int) (record.Key, record.Row) {
	return f.damageAccount(node, wire.Item{Kind: wire.Delete})
}

// damageAccount is loseAccount for any op.
func (f *fixture) damageAccount(node int, damage wire.Item) (record.Key, record.Row) {
	accounts, id := f.tables[0], record.IntValue(int64(node))
	key, row := accounts.AppendKey(nil, id), record.NewRow(id, record.IntValue(5))
	f.eventually(func() error { return f.run(record.Op{Kind: record.Put, Table: accounts, Key: key, Row: row}).Err })
	f.corrupt(node, key, damage)
	return key, row
}

// corrupt silently runs an op on a key of the first table, on one replica of the first shard. A delete leaves no trace there.
func (f *fixture) corrupt(node int, key record.Key, damage wire.Item) {
	f.tamper(node, key, damage, true)
}

func (f *fixture) tamper(node int, key record.Key, damage wire.Item, traceless bool) {
	damage.Collection, damage.Key = f.table(f.tables[0]).nameBytes, key
	f.eventually(func() error {
		_, err := callReplica(f.ctx, f.Side, replica{0, node}, pb.ShardClient.Corrupt, &pb.Tamper{Items: wire.Items{}.Append(damage), Traceless: traceless})
		return err
	})
}

func (f *fixture) run(ops ...record.Op) side.Outcome { return f.Execute(f.ctx, 1, []side.Txn{ops})[0] }

// pay makes a payment that needs its account, until the shard's leader has run it, and returns the answer.
func (f *fixture) pay(key record.Key, row record.Row) (answer error) {
	f.eventually(func() error {
		answer = f.run(
			record.Op{Kind: record.Update, Table: f.tables[0], Key: key, Row: f.partial("amount", record.IntValue(0))},
			record.Op{Kind: record.Put, Table: f.tables[1], Key: key, Row: row},
		).Err
		if errors.Is(answer, record.ErrNotFound) || unconfirmed(answer) {
			return nil
		}
		return answer
	})
	return answer
}

func unconfirmed(err error) bool {
	return errors.Is(err, raftlog.ErrUnknown) && strings.Contains(err.Error(), "no peer confirms")
}

// mendAll scrubs and mends a node until it is sound, and returns the tables that were reported.
func (f *fixture) mendAll(node int) (reported []string) {
	for range 5 {
		f.settled()
		damaged, _ := f.scrub(node)
		if damaged == nil {
			return reported
		}
		for _, damage := range damaged {
			reported = append(reported, damage.Table)
			f.eventually(func() error { return f.Mend(f.ctx, node, damage) })
		}
	}
	f.t.Fatalf("node %d is still damaged, after %v were mended", node, reported)
	return nil
}

func TestWhatFollowedFromALostDocumentIsReportedAndMended(t *testing.T) {
	f := startWithTwoTables(t)
	for node := range 3 {
		_ = f.pay(f.loseAccount(node)) // The answer depends on who leads.
		if reported := f.mendAll(node); !slices.Equal(reported, []string{"accounts", "payments"}) {
			t.Errorf("node %d reported %v", node, reported)
		}
		_, own := f.scrub(node)
		if damaged, others := f.scrub((node + 1) % 3); damaged != nil || own != others {
			t.Fatalf("node %d holds %d bytes, and the next %d, with damage %v", node, own, others, damaged)
		}
	}
}

func TestLeaderThatHasLostADocumentRefusesNothingThatItsPeersApply(t *testing.T) {
	f := startWithTwoTables(t)
	// Each replica takes turns, until one of them has been the leader.
	for turn, answer := 0, error(nil); answer == nil; turn++ {
		if turn == 30 {
			t.Fatal("no replica led while it lacked the account")
		}
		key, row := f.loseAccount(turn % 3)
		if answer = f.pay(key, row); side.Refused(answer) {
			t.Fatalf("a payment that two replicas applied was refused: %v", answer)
		}
		f.mendAll(turn % 3)
		f.eventually(func() error {
			found := f.run(record.Op{Kind: record.Get, Table: f.tables[1], Key: key})
			if found.Err == nil && found.Rows[0] == nil {
				t.Fatal("the payment was not applied")
			}
			return found.Err
		})
	}
}

func TestWriteOfADocumentThatNeverWasIsRefusedWhicheverReplicaIsDown(t *testing.T) {
	f := startWithTwoTables(t)
	id := record.IntValue(7)
	key, row := f.tables[0].AppendKey(nil, id), record.NewRow(id, id)
	refused := func() error {
		if err := f.pay(key, row); !errors.Is(err, record.ErrNotFound) {
			return fmt.Errorf("a payment from no account gave %w", err)
		}
		get := record.Op{Kind: record.Get, Table: f.tables[1], Key: key}
		insert := record.Op{Kind: record.Insert, Table: f.tables[1], Key: key, Row: row}
		return errors.Join(f.run(get).Err, f.run(get, get).Err, f.run(insert, record.Op{Kind: record.Delete, Table: f.tables[1], Key: key}).Err)
	}
	f.eventually(refused)
	for node := range 3 {
		f.cluster.Stop(0, node)
		f.eventually(refused)
		f.cluster.Restart(0, node)
		f.settled()
	}
}

// leader returns the replica of the first shard that leads.
func (f *fixture) leader() (node int) {
	f.eventually(func() error {
		if node = slices.IndexFunc(f.groups[0].Standings(f.ctx), func(s raftlog.Standing) bool { return s.Leading }); node < 0 {
			return errors.New("no replica leads")
		}
		return nil
	})
	return node
}

// answerTo runs a transaction until it succeeds, or is refused for a row that exists.
func (f *fixture) answerTo(ops ...record.Op) (answer side.Outcome) {
	f.eventually(func() error {
		if answer = f.run(ops...); errors.Is(answer.Err, record.ErrExists) {
			return nil
		}
		return answer.Err
	})
	return answer
}

func TestLeaderThatHasLostADocumentAcceptsNoInsertThatItsPeersRefuse(t *testing.T) {
	f := startWithTwoTables(t)
	node := f.leader()
	key, row := f.loseAccount(node)
	other := record.NewRow(record.IntValue(int64(node)), record.IntValue(0))
	if f.answerTo(record.Op{Kind: record.Insert, Table: f.tables[0], Key: key, Row: other}).Err == nil {
		t.Fatal("an account that two replicas hold was inserted again")
	}
	if got := f.answerTo(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Rows[0]; !bytes.Equal(got, row) {
		t.Fatalf("the account reads as %x, not as %x", got, row)
	}
}

func TestLeaderReadsNoDocumentThatItAloneHasLostOrChanged(t *testing.T) {
	t.Parallel()
	for name, given := range map[string]struct {
		damage    wire.Item
		gets      int
		traceless bool
	}{
		"lost":                  {wire.Item{Kind: wire.Delete}, 1, true},
		"lost, in a read of 2":  {wire.Item{Kind: wire.Delete}, 2, true},
		"lost, but in the roll": {wire.Item{Kind: wire.Delete}, 1, false},
		"changed":               {wire.Item{Kind: wire.Increment, Body: fields.AppendDelta(nil, "amount", fields.Int64, 1)}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithTwoTables(t)
			node := f.leader()
			key, row := f.damageAccount(node, wire.Item{Kind: wire.Get})
			f.tamper(node, key, given.damage, given.traceless)
			get := record.Op{Kind: record.Get, Table: f.tables[0], Key: key}
			if got := f.answerTo(slices.Repeat([]record.Op{get}, given.gets)...).Rows[0]; !bytes.Equal(got, row) {
				t.Fatalf("the account reads as %x, not as %x", got, row)
			}
		})
	}
}

func TestReadOfADocumentThatNeverWasLogsNothing(t *testing.T) {
	f := startWithTwoTables(t)
	f.requireUnlogged(record.Op{Kind: record.Get, Table: f.tables[0], Key: f.tables[0].AppendKey(nil, record.IntValue(7))})
}

func (f *fixture) requireUnlogged(get record.Op) {
	f.eventually(func() error { // An election logs an entry too.
		if first, second := f.answerTo(get), f.answerTo(get); first.Position != second.Position {
			return fmt.Errorf("the log went from %v to %v", first.Position, second.Position)
		}
		return nil
	})
}

// elect restarts leaders until a node has taken over, be it only to give way. With oneDown, the leader before it stays down.
func (f *fixture) elect(node int, oneDown bool) {
	for turn, next := 0, -1; next != node; turn++ {
		if turn == 100 {
			f.t.Fatal("the replica was never elected")
		}
		f.settled()
		leader := f.leader()
		f.cluster.Stop(0, leader)
		f.eventually(func() error {
			next = slices.IndexFunc(f.cluster.Addresses[0], func(address string) bool {
				conn, err := f.cluster.Network.Dial(address)
				if err != nil {
					return false
				}
				d, _ := raftlogpb.NewReplicaClient(conn).Describe(f.ctx, &raftlogpb.DescribeRequest{})
				return d.GetLeading()
			})
			if next < 0 {
				return errors.New("no replica leads")
			}
			return nil
		})
		if next != node || !oneDown {
			f.cluster.Restart(0, leader)
		}
	}
}

func TestReplicaThatWentOnFromALostDocumentServesNothingThatWasRefused(t *testing.T) {
	t.Parallel()
	for name, oneDown := range map[string]bool{"with both peers": false, "with one peer": true} {
		t.Run(name, func(t *testing.T) {
			f := startWithTwoTables(t)
			node := (f.leader() + 1) % 3
			key, row := f.loseAccount(node)
			refused := record.NewRow(record.IntValue(int64(node)), record.IntValue(0))
			f.answerTo(record.Op{Kind: record.Insert, Table: f.tables[0], Key: key, Row: refused})
			f.answerTo(record.Op{Kind: record.Put, Table: f.tables[1], Key: key, Row: row})
			f.elect(node, oneDown)
			if got := f.answerTo(record.Op{Kind: record.Get, Table: f.tables[1], Key: key}).Rows[0]; !bytes.Equal(got, row) {
				t.Fatalf("a sound document reads as %x, not as %x", got, row)
			}
			get := record.Op{Kind: record.Get, Table: f.tables[0], Key: key}
			if oneDown { // Two that differ cannot tell which is right.
				if answer := f.run(get); answer.Err == nil && !bytes.Equal(answer.Rows[0], row) {
					t.Fatal("an insert that was refused is served")
				}
				return
			}
			if !bytes.Equal(f.answerTo(get).Rows[0], row) {
				t.Fatal("an insert that was refused is served")
			}
		})
	}
}

func TestReplicaThatIsHalfMendedServesNothingThatFollowedFromItsLoss(t *testing.T) {
	f := startWithTwoTables(t)
	node := (f.leader() + 1) % 3
	key, row := f.loseAccount(node)
	f.answerTo(record.Op{Kind: record.Put, Table: f.tables[1], Key: key, Row: record.NewRow(record.IntValue(int64(node)), record.IntValue(0))})
	f.eventually(func() error { return f.pay(key, row) })
	f.settled()
	damaged, _ := f.scrub(node)
	f.eventually(func() error { return f.Mend(f.ctx, node, damaged[0]) })
	f.elect(node, false)
	get := record.Op{Kind: record.Get, Table: f.tables[1], Key: key}
	if !bytes.Equal(f.answerTo(get).Rows[0], row) {
		t.Fatal("a payment that was acknowledged is not served")
	}

	// Once it is mended, it leads and reads as any other.
	f.mendAll(node)
	f.elect(node, true)
	f.requireUnlogged(get)
}
