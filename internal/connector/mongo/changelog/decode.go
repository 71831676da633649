package changelog

import (
	"runtime"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/side"
)

// From largeBytes on, one core cannot map documents back as fast as the lanes take them. 15 KB of jsonb takes it 0.6 ms.
const largeBytes = 2 << 10

// decode maps back the document of the first unread event. With a large one, it does a batch's worth on all cores.
func (l *Log) decode(c *documents.Collection, e changestream.Event) side.Entry {
	if len(e.Document) < largeBytes {
		return l.rows.Decode(c, e.Document, nil)
	}
	if _, known := l.decoded[&e.Document[0]]; !known {
		l.decodeAhead()
	}
	return l.decoded[&e.Document[0]]
}

func (l *Log) decodeAhead() {
	var large []*changestream.Event
	for i, size := 0, 0; i < len(l.unread.Events) && size < logBatchBytes; i++ {
		if e := &l.unread.Events[i]; len(e.Document) >= largeBytes && l.db.Tables[e.Collection] != nil {
			large, size = append(large, e), size+len(e.Document)
		}
	}
	l.decoded = make(map[*byte]side.Entry, len(large))
	var mu sync.Mutex
	var decoding sync.WaitGroup
	for share := range slices.Chunk(large, len(large)/runtime.GOMAXPROCS(0)+1) {
		decoding.Go(func() {
			var rows documents.Arena
			for _, e := range share {
				entry := rows.Decode(l.db.Tables[e.Collection], e.Document, nil)
				mu.Lock()
				l.decoded[&e.Document[0]] = entry
				mu.Unlock()
			}
		})
	}
	decoding.Wait()
}
