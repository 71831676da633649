package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// Coins are rows that are embedded in purses, and keep moving between them. Each move has a number, from which its purse follows.

const (
	purseCount, coinCount, moverCount = 16, 64, 4

	// CoinsFile has the lines of a migration file that embed the coins.
	CoinsFile = "mapping: {coins: {embed: {in: purses}}}\n"
	// CoinsRule is what that file must accept as lost.
	CoinsRule = "coins_pkey"

	coinsSchema = `
		CREATE TABLE purses (id bigint PRIMARY KEY);
		CREATE TABLE coins (id bigint PRIMARY KEY, purse bigint NOT NULL REFERENCES purses, move bigint NOT NULL, CONSTRAINT by_purse UNIQUE (purse, id));
		ALTER TABLE coins REPLICA IDENTITY USING INDEX by_purse;
		INSERT INTO purses SELECT generate_series(0, %[1]d - 1);
		INSERT INTO coins SELECT g, g %% %[1]d, g FROM generate_series(0, %[2]d - 1) g`
)

type coin struct{ ID, Purse, Move int64 }

// coins is what the movers have been told. Each coin has one mover.
type coins struct {
	mu sync.Mutex
	// saved has each coin's last acknowledged move, and unknown those that may land at any time.
	saved   [coinCount]int64
	unknown [coinCount][]int64
	// served counts the acknowledged moves.
	served map[side.Role]int
	// wrong is an answer that no move can rightly get.
	wrong error
}

// UseCoins makes their tables in PostgreSQL. It needs UseDatabases, and the moves need Dial.
func (l *Load) UseCoins(ctx context.Context) error {
	l.coins = &coins{served: map[side.Role]int{}}
	for id := range l.coins.saved {
		l.coins.saved[id] = int64(id)
	}
	_, err := l.payers.app.postgres.pool.Exec(ctx, fmt.Sprintf(coinsSchema, purseCount, coinCount))
	return err
}

func (l *Load) moveCoins(ctx context.Context, mover int) {
	for move := int64(coinCount); l.coins != nil && retry.Sleep(ctx, l.payers.pause()) == nil; move++ {
		if l.calling.TryRLock() {
			id := mover + moverCount*rand.IntN(coinCount/moverCount)
			_, a := l.send(way{history.ViaClient, l.do}, []client.Op{
				{Kind: client.KindUpdate, Table: "coins", Key: []any{id}, Values: client.Values{"purse": move % purseCount, "move": move}},
			})
			l.coins.note(id, move, a)
			l.calling.RUnlock()
		}
	}
}

func (c *coins) note(id int, move int64, a answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case a.outcome() == history.Done:
		c.saved[id] = move
		c.served[a.side]++
	case a.code == client.CodeNotFound || a.code == client.CodeInvalid:
		c.wrong = fmt.Errorf("a move of coin %d was refused as %s", id, a.code)
	case a.outcome() != history.Refused:
		c.unknown[id] = append(c.unknown[id], move)
	}
}

// AuditCoins fails unless both sides have each coin once, where its last move has put it. The load must be held, and replay have caught up.
func (l *Load) AuditCoins(ctx context.Context) error {
	c := l.coins
	if c == nil {
		return nil
	}
	rows, _ := l.admin.postgres.pool.Query(ctx, "SELECT id, purse, move FROM coins ORDER BY id")
	source, err := pgx.CollectRows(rows, pgx.RowToStructByPos[coin])
	if err != nil {
		return err
	}
	var target []coin
	cursor, err := l.admin.mongo.cluster.Collection("purses").Aggregate(ctx, []bson.M{
		{"$unwind": "$coins"}, {"$project": bson.M{"id": "$coins.id", "purse": "$_id", "move": "$coins.move"}}, {"$sort": bson.M{"id": 1}},
	})
	if err == nil {
		err = cursor.All(ctx, &target)
	}
	if err != nil || len(source) != coinCount || !slices.Equal(source, target) {
		return errors.Join(err, fmt.Errorf("the source has the coins %v, and the target %v", source, target))
	}
	for id, found := range source {
		if found.Purse != found.Move%purseCount || found.Move != c.saved[id] && !slices.Contains(c.unknown[id], found.Move) {
			return fmt.Errorf("a coin is %+v, and its last acknowledged move was %d", found, c.saved[id])
		}
	}
	if len(c.served) < 2 {
		return fmt.Errorf("the sides have served only these moves: %v", c.served)
	}
	return c.wrong
}
