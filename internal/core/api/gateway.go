package api

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// The gateways' calls.
var (
	// GetRoute waits RouteWait for a route later than the one given, and
	// then returns the current one. Any control node answers, perhaps with an
	// older route than the caller has.
	GetRoute = Call[RouteRequest, Route]{"route"}
	// GetPlan returns the latest plan, with its URLs in clear. Only nodes may ask.
	GetPlan = Call[Nothing, plan.Plan]{"plan"}
	// ReportTraffic is sent several times a second.
	ReportTraffic = Call[Traffic, TrafficReply]{"traffic"}
	// TradeMarks trades what a gateway has seen of the built-in engines for all that is known.
	TradeMarks = Call[witness.Knowledge, witness.Knowledge]{"marks"}
	// LeaveMarks returns once what a gateway has seen is saved.
	LeaveMarks = Call[witness.Knowledge, Nothing]{"leave-marks"}
	// NoteNumbers is a numbers.Witness. Any control node answers.
	NoteNumbers = Call[numbers.Mark, numbers.Mark]{"note-numbers"}
)

// RouteRequest names the route that the caller has.
type RouteRequest struct {
	After     int64  `json:"after"`
	Migration string `json:"migration,omitempty"`
}

// RouteWait is how long a call for a later route waits.
const RouteWait = time.Second

// Route says where the application's transactions go. It is a hint: the fences
// decide.
type Route struct {
	Revision int64     `json:"revision"`
	Live     side.Role `json:"live"`
	// Attempt is the latest committed switch: the knownAttempt of Execute.
	Attempt   uint64 `json:"attempt"`
	Switching bool   `json:"switching"`
	// Migration and PlanRevision name the plan, if there is one. Until its Stage
	// is Running, and once it is Ending, the live side may have no record of
	// it, and is opened with no Config.Migration.
	Migration    string     `json:"migration"`
	PlanRevision uint64     `json:"plan_revision"`
	Stage        plan.Stage `json:"stage"`
	// OnBothSides is the first of the state's.
	OnBothSides string `json:"on_both_sides,omitempty"`
}

// TrafficReply keeps a gateway's reports in step with the throttle's ticks.
type TrafficReply struct {
	// Next is how long from now the next report is due.
	Next time.Duration `json:"next"`
	// WriteOpsPerSecond, if set, limits the ops that write to migrated tables, until that report.
	WriteOpsPerSecond float64 `json:"write_ops_per_second,omitempty"`
	// ComparePercent of the reads are to be compared until then.
	ComparePercent float64 `json:"compare_percent,omitempty"`
	// Attempt is as in a Route.
	Attempt uint64 `json:"attempt,omitempty"`
}

// Traffic is what one gateway has served since its last report.
type Traffic struct {
	Gateway string `json:"gateway"`
	// Reads and Writes count transactions by latency, in package latency's buckets.
	Reads  map[int]int64 `json:"reads,omitempty"`
	Writes map[int]int64 `json:"writes,omitempty"`
	// These count the ops that write to migrated tables.
	OfferedOps  int64 `json:"offered_ops,omitempty"`
	AdmittedOps int64 `json:"admitted_ops,omitempty"`
	// OnSource is the latest attempt that the gateway knows of, if it takes the source to be live.
	OnSource uint64 `json:"on_source,omitempty"`

	Compared Comparisons `json:"compared,omitzero"`
}
