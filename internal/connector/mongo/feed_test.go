package mongo

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/testbed/mongotest"
)

// Windows that were planned at the pace of a quiet time must not leave a burst to one stream.
func TestFeedPlansAgainAfterAWindowProvesTooWide(t *testing.T) {
	t.Parallel()
	const rows = 8 * repliesPerWindow * replyEvents
	f := newFixture(t, mongotest.New(t, mongotest.Options{})).live()
	start := f.head()
	var documents []bson.D
	for id := range int64(rows) {
		documents = append(documents, accountDocument(id))
	}
	f.okay(f.admin.Collection("accounts").InsertMany(f.ctx, documents))
	end := f.head()
	opened, err := f.side.OpenLog(f.ctx, side.LogRequest{After: start})
	f.ok(err)
	defer opened.Close()
	feed, anHourOn := opened.(*changeLog).feed, end.Commit+commitOf(3600, 0)
	for i := range uint64(maxWindows - 1) {
		feed.addWindow(anHourOn+i, nil)
	}
	next := int64(0)
	for through := start; through.Before(end); {
		batch, err := opened.Next(f.ctx)
		f.ok(err)
		for _, change := range batch.Changes {
			f.require(slices.Equal(change.Key, f.key(next)), "change %d is of another key", next)
			next++
		}
		through = batch.Through
	}
	f.require(next == rows, "got %d changes, want %d", next, rows)
	f.require(!slices.ContainsFunc(feed.windows, func(w *window) bool { return w.start == anHourOn }), "the first window read the whole burst")
}

// Every window is open, and the reader stops while they meet large documents.
func TestFeedBuffersBoundedBytes(t *testing.T) {
	t.Parallel()
	const small, large, largeBytes = 3 * replyEvents, 220, 1 << 20
	f := newFixture(t, mongotest.New(t, mongotest.Options{})).live()
	accounts, starts := f.admin.Collection("accounts"), []side.Position{f.head()}
	var documents []bson.D
	for id := range int64(small) {
		documents = append(documents, accountDocument(id))
	}
	f.okay(accounts.InsertMany(f.ctx, documents))
	for id := range int64(large) {
		if id%(large/(maxWindows-2)) == 0 {
			starts = append(starts, f.head())
		}
		f.okay(accounts.InsertOne(f.ctx, doc("_id", small+id, "balance", id, "note", strings.Repeat("x", largeBytes))))
	}
	end := f.head()
	opened, err := f.side.OpenLog(f.ctx, side.LogRequest{After: starts[0]})
	f.ok(err)
	defer opened.Close()
	feed := opened.(*changeLog).feed
	for _, start := range starts[1:] {
		feed.addWindow(start.Commit+1, nil)
	}
	time.Sleep(2 * time.Second) // whatever the windows have read by then must be within the bound
	changes := 0
	for through := starts[0]; through.Before(end); {
		queued := feed.queuedBytes()
		f.require(queued <= feedBytes+2*(maxReplyBytes+largeBytes), "the feed holds %d MiB", queued>>20)
		batch, err := opened.Next(f.ctx)
		f.ok(err)
		changes, through = changes+len(batch.Changes), batch.Through
	}
	f.require(changes == small+large, "got %d changes, want %d", changes, small+large)
}

// queuedBytes weighs the events that wait in the windows, without trusting the feed's own count.
func (f *feed) queuedBytes() (total int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.windows {
		for _, r := range w.replies {
			for _, e := range r.events {
				total += len(e.document)
			}
		}
	}
	return total
}
