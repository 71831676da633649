package clitest

import (
	"encoding/json"
	"fmt"
)

// Stranded returns what `stranded` lists, each write as "op table key values".
func (c *Cluster) Stranded() (writes []string) {
	c.t.Helper()
	var listed struct {
		Transactions []struct {
			Writes []struct {
				Table, Op   string
				Key, Values json.RawMessage
			}
		}
	}
	c.JSON(&listed, "stranded")
	for _, txn := range listed.Transactions {
		for _, w := range txn.Writes {
			writes = append(writes, fmt.Sprintf("%s %s %s %s", w.Op, w.Table, w.Key, w.Values))
		}
	}
	return writes
}
