package api

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// The workers' calls.
var (
	// Heartbeat reports a worker's progress and returns all that it should be doing.
	Heartbeat = Call[Report, Orders]{"heartbeat"}
	// Accuse returns once the suspects are durable. No switch commits until
	// their lanes have cleared them.
	Accuse = Call[Accusation, Nothing]{"accuse"}
)

// Accusation is keys that may differ.
type Accusation struct {
	Migration string         `json:"migration"`
	Suspects  []plan.Suspect `json:"suspects"`
	// Wrong, in place of Suspects, is versions that a lane has found wrong.
	Wrong []plan.WrongVersion `json:"wrong,omitempty"`
	// Patient has the call wait while many suspects are queued. No verdict may depend on such a caller.
	Patient bool `json:"patient,omitempty"`
}

// Report is a worker's progress.
type Report struct {
	Worker string `json:"worker"`
	// Instance is new each time that the worker's process starts.
	Instance string `json:"instance"`
	// Slots is how many tasks the worker runs at once.
	Slots int `json:"slots"`
	// StateRevision names the state that the worker has, and Migration and
	// Generation the one that its feeds run under.
	StateRevision int64  `json:"state_revision"`
	Migration     string `json:"migration"`
	Generation    uint64 `json:"generation"`

	// Opening says that the worker does not have the sides open. Unreached counts
	// its tries to reach them that have failed in a row.
	Opening   bool `json:"opening,omitempty"`
	Unreached int  `json:"unreached,omitempty"`
	// Silent has what failed the latest of those tries.
	Silent []plan.Silence `json:"silent,omitempty"`
	// Reigns is what the worker knows of the databases' primaries.
	Reigns witness.Knowledge `json:"reigns,omitempty"`

	Feeds   []FeedReport `json:"feeds,omitempty"`
	Tasks   []TaskReport `json:"tasks,omitempty"`
	Answers []Answer     `json:"answers,omitempty"`
	// Replay counts what has been done since the last report.
	Replay Replay `json:"replay,omitzero"`
	// PacedBytes is what tasks have taken of the budget since the last report.
	PacedBytes int64 `json:"paced_bytes,omitempty"`
	// PacedTime is how long the reads of those bytes took, added up.
	PacedTime time.Duration `json:"paced_time,omitempty"`
	// AwaitedReplay says that a task has waited for replay since the last report.
	AwaitedReplay bool `json:"awaited_replay,omitempty"`
	// Room says that the worker shares its machine, and that the cores which it leaves to production have time to spare.
	Room bool `json:"room,omitempty"`
	// Hot is sent every few seconds, hottest first.
	Hot []SampledKey `json:"hot,omitempty"`
	// Error is the latest failure since the last report.
	Error string `json:"error,omitempty"`
}

// MaxHotKeys is the most hot keys in a report, and in the status.
const MaxHotKeys = 5

// SampledKey is a key that turned up in a sample of the changes.
type SampledKey struct {
	Table           string     `json:"table"`
	Key             record.Key `json:"key"`
	Samples         int        `json:"samples"`
	WritesPerSecond float64    `json:"writes_per_second"`
}

// Health is how a feed or a task has fared since the last report.
type Health struct {
	// Moved says that it has made progress, or has nothing to do.
	Moved bool `json:"moved,omitempty"`
	// Failure is its latest error.
	Failure *plan.Failure `json:"failure,omitempty"`
}

// FeedReport is one feed's progress.
type FeedReport struct {
	Feed plan.Feed `json:"feed"`
	// Lanes is as in FeedOrder.
	Lanes []plan.Checkpoint `json:"lanes"`
	// Lag and ProofAge are absent until the feed has first caught up with a head.
	Lag      *time.Duration `json:"lag,omitempty"`
	ProofAge *time.Duration `json:"proof_age,omitempty"`
	Fault    *plan.Fault    `json:"fault,omitempty"`
	// SpoolLag, if set, is Lag without the wait for the spool's cut. It counts only where it is less.
	SpoolLag *time.Duration `json:"spool_lag,omitempty"`
	// Held says that it has spooled more of its stream since the last report, while its lanes wait for the cut.
	Held bool `json:"held,omitempty"`
	// Reread is set while its lanes have keys to read again, which changed during a table's load.
	Reread *RereadReport `json:"reread,omitempty"`
	Health
}

// RereadReport is how a feed's reads of those keys fare. They are part of the copy.
type RereadReport struct {
	// Limit is what they wait for at this moment.
	Limit Wait `json:"limit"`
	Health
}

// TaskReport is one task's progress.
type TaskReport struct {
	ID uint64 `json:"id"`
	// Claim is the order's. Run rises each time that the worker starts a task
	// afresh, and Tally counts from then.
	Claim uint64     `json:"claim"`
	Run   uint64     `json:"run"`
	Tally plan.Tally `json:"tally"`
	// Rest is what remains, unless the task is Done. Shed is what the worker has
	// cut off its range, in order, since the start of the run.
	Rest  side.Range   `json:"rest"`
	Shed  []side.Range `json:"shed,omitempty"`
	Done  bool         `json:"done,omitempty"`
	Fault *plan.Fault  `json:"fault,omitempty"`
	// Owed is all that the run has left out before Rest. Its last entry may yet grow.
	Owed []plan.Debt `json:"owed,omitempty"`
	// Waiting says that the task has read all its range, and needs no slot for the little that is under way.
	Waiting bool `json:"waiting,omitempty"`
	// Limit is what a task of the copy waits for at this moment.
	Limit Wait `json:"limit,omitempty"`
	Health
}

// Orders is all that a worker should be doing.
type Orders struct {
	StateRevision int64 `json:"state_revision"`
	// State is absent if the worker has it.
	State *plan.State `json:"state,omitempty"`
	Feeds []FeedOrder `json:"feeds,omitempty"`
	Tasks []TaskOrder `json:"tasks,omitempty"`
	// Front is set while there are tasks.
	Front     *plan.Front `json:"front,omitempty"`
	Questions []Question  `json:"questions,omitempty"`
	// Reigns is what all processes know of the databases' primaries.
	Reigns witness.Knowledge `json:"reigns,omitempty"`
	// Idle allows the feeds a lull, and WatchIdle allows it those that watch the standby.
	Idle      bool `json:"idle,omitempty"`
	WatchIdle bool `json:"watch_idle,omitempty"`
	// Haste is for the feeds' lanes.
	Haste plan.Haste `json:"haste,omitempty"`
	// Rate is the worker's share of the budget.
	Rate     throttle.Rate `json:"rate,omitzero"`
	Interval time.Duration `json:"interval"`
}

// FeedOrder has a worker run a feed.
type FeedOrder struct {
	Feed plan.Feed `json:"feed"`
	// Lanes has a checkpoint for each of the feed's lanes. A watch has one, whose
	// cursor has only the position up to which it has searched for foreign writes.
	Lanes []plan.Checkpoint `json:"lanes"`
	// Edge is where the stream's side last stopped or started being live. A watch's
	// changes after it are foreign writes, and so are replay's up to it. Without it, none is.
	Edge *side.Position `json:"edge"`
	// EarlierEdge is, for replay, the one before. Up to it the side was live.
	EarlierEdge side.Position `json:"earlier_edge,omitzero"`
	// Release is the position up to which no reader needs the stream.
	Release side.Position `json:"release"`
	// Pressed says that something waits for the proof, so the lanes must not put off reading back.
	Pressed bool `json:"pressed,omitempty"`
}

// TaskOrder has a worker run a task.
type TaskOrder struct {
	Task plan.Task `json:"task"`
	// Claim is new each time that the task is handed out.
	Claim uint64 `json:"claim"`
	// Shed rises when the worker should give up part of what remains.
	Shed int `json:"shed,omitempty"`
}

// Question asks a lane about suspects. It is sent once.
type Question struct {
	ID       uint64         `json:"id"`
	Lane     side.Lane      `json:"lane"`
	Suspects []plan.Suspect `json:"suspects"`
}

// Answer has a verdict for each suspect of a question.
type Answer struct {
	ID       uint64         `json:"id"`
	Verdicts []plan.Verdict `json:"verdicts"`
}
