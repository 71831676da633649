package session

import (
	"context"
	"crypto/rand"
	"sync"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// plainSession is a session id of the migration's that no transaction uses, and the number of its latest write.
type plainSession struct {
	id     [idBytes]byte
	number int64
}

// plainSessions keeps those that are idle, since each costs every shard a record.
type plainSessions struct {
	mu   sync.Mutex
	idle []*plainSession
}

// Plainly runs one write outside any transaction, which must carry the number as its txnNumber. Only then does the
// oplog have the session's id, by which a change stream passes over all the write's documents at once.
func (p *Pool) Plainly(ctx context.Context, write func(ctx context.Context, number int64) error) error {
	borrowed, err := p.client.StartSession(options.Session().SetCausalConsistency(false))
	if err != nil {
		return err
	}
	defer borrowed.EndSession(ctx)
	s := p.takePlain()
	_, id := borrowed.ID().Lookup("id").Binary()
	own := [idBytes]byte(id)
	defer copy(id, own[:])
	copy(id, s.id[:])
	s.number++
	if err := write(mongo.NewSessionContext(ctx, borrowed), s.number); err != nil {
		return err // The write may still be running, and the session's next would wait for it.
	}
	p.plain.mu.Lock()
	defer p.plain.mu.Unlock()
	p.plain.idle = append(p.plain.idle, s)
	return nil
}

func (p *Pool) takePlain() (s *plainSession) {
	p.plain.mu.Lock()
	defer p.plain.mu.Unlock()
	if last := len(p.plain.idle) - 1; last >= 0 {
		s, p.plain.idle = p.plain.idle[last], p.plain.idle[:last]
		return s
	}
	s = new(plainSession)
	_, _ = rand.Read(s.id[copy(s.id[:], p.prefix(ForMigration)):]) // It never fails.
	return s
}
