package parallel

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Panic is the value of a panic that has moved from one goroutine to the one that waited for it.
type Panic struct {
	Value any
	// Stack is that of the goroutine in which the panic began.
	Stack []byte
}

// NewPanic describes a result of recover. It must be called while that deferred function runs.
func NewPanic(recovered any) *Panic {
	if moved, isMoved := recovered.(*Panic); isMoved {
		return moved
	}
	return &Panic{Value: recovered, Stack: debug.Stack()}
}

// Error includes the stack, which the runtime then prints if nothing recovers from the panic.
func (p *Panic) Error() string { return fmt.Sprintf("%v\n\n%s", p.Value, p.Stack) }

// Catch calls task, and returns its panic as a *Panic in place of its error.
func Catch(task func() error) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = NewPanic(recovered)
		}
	}()
	return task()
}

// firstPanic holds the first panic of several goroutines.
type firstPanic struct{ caught atomic.Pointer[Panic] }

func (f *firstPanic) runTask(task func() error) error {
	err := Catch(task)
	if caught, isPanic := err.(*Panic); isPanic { //nolint:errorlint // Catch does not wrap it.
		f.caught.CompareAndSwap(nil, caught)
	}
	return err
}

func (f *firstPanic) repeatPanic() {
	if caught := f.caught.Load(); caught != nil {
		panic(caught)
	}
}

// WaitGroup is a sync.WaitGroup whose Wait repeats the first panic of a task, once all tasks have ended.
// The goroutine that has started the tasks so decides whether a panic ends the process.
type WaitGroup struct {
	tasks sync.WaitGroup
	firstPanic
}

// Go calls task in a new goroutine.
func (g *WaitGroup) Go(task func()) {
	g.tasks.Go(func() { _ = g.runTask(func() error { task(); return nil }) })
}

// Wait returns when all tasks have.
func (g *WaitGroup) Wait() {
	g.tasks.Wait()
	g.repeatPanic()
}

// Group is an errgroup.Group that treats a panic as WaitGroup does. The zero value is valid.
type Group struct {
	tasks *errgroup.Group
	own   errgroup.Group
	firstPanic
}

// NewGroup returns a group, and a context that ends with the first error or panic, or when Wait returns.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	tasks, ctx := errgroup.WithContext(ctx)
	return &Group{tasks: tasks}, ctx
}

func (g *Group) selectTasks() *errgroup.Group {
	if g.tasks == nil {
		return &g.own
	}
	return g.tasks
}

// SetLimit makes Go wait while taskCount tasks run.
func (g *Group) SetLimit(taskCount int) { g.selectTasks().SetLimit(taskCount) }

// Go calls task in a new goroutine.
func (g *Group) Go(task func() error) { g.selectTasks().Go(func() error { return g.runTask(task) }) }

// Wait returns the first error, when all tasks have returned.
func (g *Group) Wait() error {
	err := g.selectTasks().Wait()
	g.repeatPanic()
	return err
}
