package api

// Barrier returns once the leader has done each of its repeated duties afresh, and every worker that it hears from
// has the state that came of them. It changes nothing but the time at which those duties are next done.
var Barrier = Call[Nothing, Nothing]{"barrier"}
