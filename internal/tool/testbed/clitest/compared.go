package clitest

import (
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"strings"
)

// CheckComparedReads needs a migration with `compare_reads: 100%` of a table that has the keys 1 to 3 and an integer column.
// It cuts over under a hot key. spoil must then change key 3 on the source.
func (c *Cluster) CheckComparedReads(table, column string, spoil func()) {
	c.t.Helper()
	app, err := client.Dial(c.t.Context(), client.Config{Gateways: c.Gateways})
	if err != nil {
		c.t.Fatal(err)
	}
	defer app.Close()
	if text := c.Must("status"); !strings.Contains(text, "no reads so far") {
		c.t.Errorf("before any read, status does not say that it has compared none:\n%s", text)
	}
	var seen api.ComparedReads
	readUntil := func(what string, done func() bool) {
		c.t.Helper()
		Eventually(c.t, what, func() bool {
			for i := range 50 {
				// Replay can be quicker than a read that follows the write, so the reads also run while it is under way.
				written := make(chan error, 1)
				go func() {
					_, err := app.Do(c.t.Context(), client.Update(table, client.Values{column: i % 2}, 1))
					written <- err
				}()
				for last := false; !last; {
					last = len(written) > 0
					for _, key := range []int{1, 2 + i%2, -1} {
						if _, err := app.Do(c.t.Context(), client.Get(table, key)); err != nil {
							c.t.Fatal(err)
						}
					}
				}
				if err := <-written; err != nil {
					c.t.Fatal(err)
				}
			}
			seen = *c.Status().ComparedReads
			return done()
		})
	}
	for _, then := range []func(){func() { c.Must("cutover") }, spoil} {
		c.Ready()
		readUntil("reads of cold keys and a hot one", func() bool { return seen.Inconclusive > 100 && seen.Equal > 2*seen.Inconclusive })
		if c.Must("verify"); c.Status().ComparedReads.Different > 0 || seen.Source.P50Seconds == 0 || seen.Target.P99Seconds == 0 {
			c.t.Errorf("the compared reads are %+v", c.Status().ComparedReads)
		}
		then()
	}
	readUntil("a read that differs", func() bool { return seen.Different > 0 })
}
