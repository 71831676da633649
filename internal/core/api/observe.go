package api

// The calls that only look.
var (
	// Observe is GetStatus for a control node, which shows it on its page.
	Observe = Call[Nothing, Status]{"observe"}
	// GetHistory returns the latest MaxHistoryEvents, and as many commands, newest first.
	GetHistory = Call[Nothing, []Event]{"history"}
)

// MaxHistoryEvents bounds the reply of GetHistory.
const MaxHistoryEvents = 10_000

// Silent reports whether a node has missed enough reports to be thought lost.
func (n Node) Silent() bool {
	const silentSeconds = 3
	return n.SilentSeconds >= silentSeconds
}
