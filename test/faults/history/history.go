// Package history is the record of a fault test, and the checks of it.
//
// A record is a file of JSON lines, one Event each, the first of them a Setup.
// Times count from the start of the run on the recording process's monotonic
// clock, so no node's clock enters a check. A Recorder is safe for concurrent use.
//
// A counter starts at zero, and its i-th write
// adds 1 to N and 1<<i to Value, so its row says exactly which writes it holds.
// A register is put, inserted, updated and deleted, never twice with one value.
// A run may also have accounts, between which transfers and payments move money.
// A transfer adds to two counters too, which show whether and when it committed.
// A payment inserts a row under its id, so that it can be sent again.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

const version = 1

// The tables.
const (
	Counters  = "counters"
	Registers = "registers"
	Accounts  = "accounts"
	Payments  = "payments"
	// Seats swap unique values. No call on them is recorded.
	Seats = "seats"
)

// The kinds of operation.
const (
	Get    = "get"
	Add    = "add"
	Put    = "put"
	Insert = "insert"
	Update = "update"
	Delete = "delete"
)

// The outcomes of an operation.
const (
	Done    = "done"
	Refused = "refused"
	Unknown = "unknown"
)

// The ways to the data. Direct goes straight to one side, as a gateway would
// that has never heard of a switch.
const (
	ViaClient = "client"
	ViaHTTP   = "http"
	ViaDirect = "direct"
)

// Setup says what was stored before the run: Keys counters, and as many
// registers, of which those with an odd key are absent.
type Setup struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	Keys    int64  `json:"keys"`
	Shards  int    `json:"shards"`
	// Accounts is how many there are, each with a balance of zero.
	Accounts int64 `json:"accounts,omitempty"`
	// Started is time 0, by which faults made elsewhere can be added to the record.
	Started time.Time `json:"started"`
}

// Key names a counter or a register.
type Key struct {
	Table string `json:"table"`
	ID    int64  `json:"id"`
}

func (k Key) String() string { return fmt.Sprintf("%s/%d", k.Table, k.ID) }

// Initial is what the key holds before the run.
func (k Key) Initial() Row { return Row{Exists: k.Table != Registers || k.ID%2 == 0} }

// Row is what a key holds. Torn marks one that no whole transaction leaves.
type Row struct {
	Exists bool  `json:"exists,omitempty"`
	N      int64 `json:"n,omitempty"`
	Value  int64 `json:"value,omitempty"`
	Torn   bool  `json:"torn,omitempty"`
}

// Span is a stretch of the run.
type Span struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

func (s Span) overlaps(other Span) bool { return s.Start <= other.End && other.Start <= s.End }

func (s Span) length() time.Duration { return s.End - s.Start }

// Op is a call and its answer, as far as they concern one key.
type Op struct {
	Span
	Key
	Shard   int       `json:"shard"`
	Via     string    `json:"via"`
	Kind    string    `json:"kind"`
	Value   int64     `json:"value,omitempty"`
	Outcome string    `json:"outcome"`
	Code    string    `json:"code,omitempty"`
	Side    side.Role `json:"side,omitempty"`
	Row     Row       `json:"row,omitzero"`
	// Txn, if not 0, is shared by the ops of one transaction.
	Txn int64 `json:"txn,omitempty"`
	// Moved is what a transfer adds to the account of this key: see Setup.AccountOf.
	Moved int64 `json:"moved,omitempty"`
}

// Saved reports whether the op is a write that was acknowledged.
func (o Op) Saved() bool { return o.Kind != Get && o.Outcome == Done }

// Sample is what a side was seen to store, past its fence. One side's samples
// are taken one after another.
type Sample struct {
	Span
	Key
	Side side.Role `json:"side"`
	Row  Row       `json:"row,omitzero"`
	// Copying says that the key's shard was being filled.
	Copying bool `json:"copying,omitempty"`
}

// Contents is all that a side stores in one table, while nothing is written.
type Contents struct {
	Span
	Side  side.Role     `json:"side"`
	Table string        `json:"table"`
	Rows  map[int64]Row `json:"rows"`
	// Aborts, if not 0, counts the aborts so far, and says that this is what the
	// latest left on the target.
	Aborts int `json:"aborts,omitempty"`
}

// Switch runs from a cutover or rollback command until the cluster has settled.
type Switch struct {
	Span
	To side.Role `json:"to"`
	// Live is the live side afterwards.
	Live side.Role `json:"live"`
	// Exit is the command's exit code, or -1 if it was killed.
	Exit   int    `json:"exit"`
	Output string `json:"output"`
}

// Fault runs from its injection until its nodes have caught up.
type Fault struct {
	Span
	Kind  string `json:"kind"`
	Role  string `json:"role"`
	Node  string `json:"node,omitempty"`
	Phase string `json:"phase"`
	// Wide marks the loss of more than one node, under which a pause has no limit.
	Wide bool `json:"wide,omitempty"`
}

// Status is a change in what the control plane says.
type Status struct {
	Time   time.Duration `json:"time"`
	Phase  string        `json:"phase"`
	Live   side.Role     `json:"live"`
	Ready  bool          `json:"ready"`
	Drift  int64         `json:"drift"`
	Damage int           `json:"damage"`
	// Wrong counts the wrong versions on record.
	Wrong    int      `json:"wrong,omitempty"`
	Blockers []string `json:"blockers,omitempty"`
}

// Resume is how many rows had been copied some seconds before every node was
// killed, and when the cluster first answered again.
type Resume struct {
	Time   time.Duration `json:"time"`
	Before int64         `json:"before"`
	After  int64         `json:"after"`
}

// Stall is something that should have happened once faults healed and did not,
// or a node that ended by itself.
type Stall struct {
	Time time.Duration `json:"time"`
	What string        `json:"what"`
}

// Planted is keys that the test spoiled past the fence, and those that were then reported.
type Planted struct {
	// As says what they are: drift that no log shows, or foreign writes.
	As       string `json:"as"`
	Keys     []Key  `json:"keys"`
	Reported []Key  `json:"reported"`
}

// Event is one line of a record, and has one field set.
type Event struct {
	Setup    *Setup    `json:"setup,omitempty"`
	Op       *Op       `json:"op,omitempty"`
	Sample   *Sample   `json:"sample,omitempty"`
	Contents *Contents `json:"contents,omitempty"`
	Switch   *Switch   `json:"switch,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Status   *Status   `json:"status,omitempty"`
	Resume   *Resume   `json:"resume,omitempty"`
	Stall    *Stall    `json:"stall,omitempty"`
	Total    *Total    `json:"total,omitempty"`
	Payment  *Payment  `json:"payment,omitempty"`
	Outage   *Outage   `json:"outage,omitempty"`
	Planted  *Planted  `json:"planted,omitempty"`
}

// Recorder writes a record.
type Recorder struct {
	started time.Time
	mu      sync.Mutex
	file    *os.File
	out     *bufio.Writer
}

// Create starts a record.
func Create(path string, setup Setup) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{started: time.Now(), file: file, out: bufio.NewWriter(file)}
	setup.Version, setup.Started = version, r.started
	r.Add(Event{Setup: &setup})
	return r, nil
}

// Now is the time in the run.
func (r *Recorder) Now() time.Duration { return time.Since(r.started) }

// Add writes an event. Close reports a failure.
func (r *Recorder) Add(event Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = json.NewEncoder(r.out).Encode(event)
}

// Close ends the record.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.out.Flush(), r.file.Close())
}

// History is a record that has been read.
type History struct {
	Setup
	Ops      []Op
	Samples  []Sample
	Contents []Contents
	Switches []Switch
	Faults   []Fault
	Statuses []Status
	Resumes  []Resume
	Stalls   []Stall
	Totals   []Total
	Payments []Payment
	Outages  []Outage
	Planted  []Planted

	// known is set only by CheckBeyond.
	known []string
}

// Read reads a record.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := &History{}
	for decoder := json.NewDecoder(file); ; {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return h, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if e.Setup != nil {
			h.Setup = *e.Setup
		}
		if h.Version != version {
			return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, h.Version, version)
		}
		collect(&h.Ops, e.Op)
		collect(&h.Samples, e.Sample)
		collect(&h.Contents, e.Contents)
		collect(&h.Switches, e.Switch)
		collect(&h.Faults, e.Fault)
		collect(&h.Statuses, e.Status)
		collect(&h.Resumes, e.Resume)
		collect(&h.Stalls, e.Stall)
		collect(&h.Totals, e.Total)
		collect(&h.Payments, e.Payment)
		collect(&h.Outages, e.Outage)
		collect(&h.Planted, e.Planted)
	}
}

func collect[T any](into *[]T, item *T) {
	if item != nil {
		*into = append(*into, *item)
	}
}
