package store

import "go.mongodb.org/mongo-driver/v2/bson"

// A gate's document has these fields beside those of its Gate.
const (
	RoundField  = "round"
	BesideField = "beside"
)

// Marking is how replay leaves a table's markers while its gate asks for them.
type Marking struct {
	// Round is side.Pruner's. Only a wipe sets it back.
	Round int64
	// Beside says that the collection of NotesName is there for the lists of marked keys. An earlier release did not make sure of that.
	Beside bool
}

func markingOf(gate bson.Raw) (m Marking) {
	m.Round, _ = gate.Lookup(RoundField).AsInt64OK()
	m.Beside, _ = gate.Lookup(BesideField).BooleanOK()
	return m
}
