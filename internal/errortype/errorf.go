package errortype

import "fmt"

// Errorf is fmt.Errorf for an error that also matches sentinel in errors.Is, without repeating the text of sentinel.
func Errorf(sentinel error, format string, arguments ...any) error {
	return &classifiedError{cause: fmt.Errorf(format, arguments...), sentinel: sentinel}
}

type classifiedError struct{ cause, sentinel error }

func (e *classifiedError) Error() string { return e.cause.Error() }

func (e *classifiedError) Unwrap() []error { return []error{e.cause, e.sentinel} }
