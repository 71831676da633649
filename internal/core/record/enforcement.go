package record

// Enforcement is how the source keeps a foreign key, which a gateway does alike for an embedded table.
type Enforcement struct {
	OnDelete DeleteAction `json:"on_delete,omitempty"`
	// Deferred says that a child needs its parent only at the end of a transaction.
	Deferred bool `json:"deferred,omitempty"`
}

// DeleteAction is what the deletion of a parent does about its children.
type DeleteAction string

// The actions.
const (
	NoAction DeleteAction = ""         // it is refused when the foreign key is next checked
	Restrict DeleteAction = "restrict" // it is refused at once
	Cascade  DeleteAction = "cascade"  // it deletes them
)
