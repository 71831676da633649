package postgres_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestLookupInManyTablesTakesFewRoundTrips(t *testing.T) {
	const tables = 40
	var schema strings.Builder
	for i := range tables {
		fmt.Fprintf(&schema, "CREATE TABLE t%02d (id int PRIMARY KEY, n int); INSERT INTO t%02[1]d VALUES (1, %[1]d);", i)
	}
	f := parallel(t, schema.String())
	var requests []side.LookupRequest
	for _, table := range f.config.Tables {
		requests = append(requests, side.LookupRequest{Table: table, Keys: []record.Key{f.remove(table.Name, 1).Key, f.remove(table.Name, 2).Key}})
	}
	var trips atomic.Int64
	port := f.listen(func(client net.Conn) {
		server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", f.server.Port))
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		sent := make([]byte, 1<<20)
		for n, err := client.Read(sent); err == nil; n, err = client.Read(sent) {
			if strings.Contains(string(sent[:n]), "LIMIT 1) AS t") {
				trips.Add(1)
			}
			_, _ = server.Write(sent[:n])
		}
	})
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", port), 1)
	f.side = f.open()
	wantAll := func() {
		entries, _, err := side.LookupAll(f.ctx, side.Of(f.side), requests)
		f.ok(err)
		for i := range tables {
			f.require(string(entries[2*i].Row) == string(row(1, i)) && entries[2*i+1].Row == nil, "table %d gave other rows", i)
		}
	}
	wantAll()
	f.require(trips.Load() > 0 && trips.Load() < tables/4, "the lookup took %d round trips", trips.Load())
	requests[7].Keys[1] = f.remove("t07", 1<<40).Key // no row can have it
	wantAll()
}
