package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/direct"
)

// So many transactions can be under way at once.
const gatewaySenders, directSenders = 512, 64

// credentials are those that the commands use, or nil if the cluster has a token.
func (m *tidemark) credentials() (config *tls.Config, err error) {
	if dir := os.Getenv("TIDEMARK_CREDENTIALS"); dir != "" {
		config, err = client.LoadCredentials(dir)
	}
	return config, err
}

func (m *tidemark) dial(ctx context.Context, gateways ...string) (*client.Client, error) {
	credentials, err := m.credentials()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Config{Gateways: gateways, Token: m.cluster.Token, TLS: credentials})
}

// clients are the parts of the application that follow a switch by themselves.
type clients struct {
	tool     *tidemark
	gateway  *client.Client
	database *mongo.Database
	// db is nil with a release whose models the Go client cannot read. The gateways then get its payments.
	db *direct.DB
	// connected is false until start has returned. A gateway serves nothing before, so the same writes go straight to PostgreSQL.
	connected atomic.Bool
}

// connect moves the clients' traffic to Tidemark.
func (x *mix) connect(ctx context.Context) error {
	c := &x.clients
	models, err := c.tool.run(ctx, "models", "-f", c.tool.file(), "--as", "json-schema")
	if err != nil {
		return err
	}
	if c.db, err = direct.New(direct.Config{Gateways: c.gateway, Postgres: x.pool, MongoDB: c.database, Models: models}); err != nil {
		fmt.Fprintln(os.Stderr, "the Go client's payments go through the gateways:", err)
	}
	c.connected.Store(true)
	return nil
}

// clientKey is one of a table's rows that no batch writes. The gateway has the even ones, and the Go client the odd.
func (d dataset) clientKey(table int, even bool, among int64) int64 {
	key := d.rowsOf(table) - 2*d.windowOf(table) + 2*rand.N(among)
	if even {
		return key
	}
	return key + 1
}

// startClients sends single adds through the gateways, 30% of them on ten rows, and payments through the Go client.
func (x *mix) startClients(ctx context.Context) *load {
	l := x.newLoad(ctx)
	x.run(l, "gateway", gatewayShare, gatewaySenders, 1, func(int64) (err error) {
		n, among := 0, int64(hotKeys)
		if rand.Float64() >= hotShare*hotKeys/writers {
			n = x.data.drawTable()
			among = x.data.windowOf(n) / 2
		}
		if table, key := tableName(n), x.data.clientKey(n, true, among); !x.clients.connected.Load() {
			_, err = x.pool.Exec(ctx, bumpStatement(table), key)
		} else {
			_, err = x.clients.gateway.Do(ctx, client.Add(table, client.Values{"balance": 1}, key))
		}
		return err
	})
	x.run(l, "client", directShare, directSenders, 2, func(int64) error {
		n := x.data.drawTable()
		return x.pay(ctx, payment{row: x.data.row(x.newKeys(1)[0]), payee: x.data.clientKey(n, false, x.data.windowOf(n)/2)}, tableName(n))
	})
	return l
}

// pay inserts a payment's row into the first table, and adds to its payee's balance in another.
func (x *mix) pay(ctx context.Context, p payment, table string) error {
	c := &x.clients
	if !c.connected.Load() {
		var batch pgx.Batch
		batch.Queue("INSERT INTO t0 VALUES ($1, $2, $3, $4, $5, $6, $7)", p.values()...)
		batch.Queue(bumpStatement(table), p.payee)
		return x.pool.SendBatch(ctx, &batch).Close()
	}
	if c.db == nil {
		_, err := c.gateway.Do(ctx, client.Insert(tableName(0), p.fields(), p.ID), client.Add(table, client.Values{"balance": 1}, p.payee))
		return err
	}
	row := direct.Row(p.fields())
	row[columns[0]] = p.ID
	_, err := c.db.Transaction(ctx, direct.Options{Tables: []string{table}, Once: &direct.Once{Table: tableName(0), Row: row}}, func(ctx context.Context, tx *direct.Tx) error {
		if tx.SQL != nil {
			_, err := tx.SQL.Exec(ctx, bumpStatement(table), p.payee)
			return err
		}
		done, err := tx.MongoDB.Collection(table).UpdateByID(ctx, p.payee, increment(1))
		if err == nil && done.ModifiedCount != 1 {
			err = errors.New("an update found no document")
		}
		return err
	})
	return err
}
