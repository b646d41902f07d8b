package core

import "math/rand/v2"

// Timer is a timer id of section 8.2.
type Timer uint16

const (
	timerPropose Timer = iota
	timerPrevote
	timerPrecommit
	timerPause
	timerResend
	timerCatchUp

	// TimerCount is the number of ids that a Node uses, from 0.
	TimerCount
)

func computeDuration(timer Timer, round uint32) uint64 {
	switch timer {
	case timerPropose:
		return 400 + 200*uint64(round)
	case timerPrevote, timerPrecommit:
		return 200 + 100*uint64(round)
	case timerPause:
		return 100
	case timerResend:
		return 1000
	default:
		return 300
	}
}

func (n *Node) startTimer(timer Timer) {
	duration := computeDuration(timer, n.round)
	n.timerRunning[timer] = true
	n.host.SetTimer(timer, duration+rand.Uint64N(duration/10+1))
}

func (n *Node) cancelTimer(timer Timer) {
	if n.timerRunning[timer] {
		n.timerRunning[timer] = false
		n.host.CancelTimer(timer)
	}
}

// HandleTimer handles the expiry of timer. It ignores one that is not running.
func (n *Node) HandleTimer(timer Timer) {
	if timer >= TimerCount || !n.timerRunning[timer] {
		return
	}
	n.timerRunning[timer] = false
	switch timer {
	case timerPause:
		n.startRound(0)
	case timerPropose:
		if n.step == stepPropose {
			n.castPrevote(nilID)
		}
	case timerPrevote:
		if n.step == stepPrevote {
			n.castPrecommit(nilID)
		}
	case timerPrecommit:
		if n.round < maxRound {
			n.startRound(n.round + 1)
		}
	case timerResend:
		n.resendPublished()
		n.startTimer(timerResend)
	case timerCatchUp:
		n.sendStatus(n.aheadPeer, n.round)
	}
	n.applyRules()
	n.reportState()
}
