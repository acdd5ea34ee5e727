//! Events that a busy task must listen for, and that hardly ever come.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{AcqRel, Acquire, Release},
        },
    },
    task::{Context, Poll, Wake, Waker, ready},
};

/// A future that is polled only when it has been woken, so looking at it takes no lock and reads one line of memory.
pub struct Rare<F: ?Sized> {
    /// `None` once it has come.
    future: Option<Pin<Box<F>>>,
    bell: Option<Arc<Bell>>,
}

struct Bell {
    is_rung: AtomicBool,
    task: Waker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.is_rung.store(true, Release);
        self.task.wake_by_ref();
    }
}

impl<F: Future<Output = ()> + ?Sized> Rare<F> {
    pub fn new(future: Pin<Box<F>>) -> Self {
        Self { future: Some(future), bell: None }
    }

    /// Once it is ready, it stays so.
    pub fn poll(&mut self, context: &Context) -> Poll<()> {
        let Some(future) = &mut self.future else { return Poll::Ready(()) };
        let bell = match &self.bell {
            Some(bell) if bell.task.will_wake(context.waker()) => bell,
            _ => self.bell.insert(Arc::new(Bell { is_rung: true.into(), task: context.waker().clone() })),
        };
        if !(bell.is_rung.load(Acquire) && bell.is_rung.swap(false, AcqRel)) {
            return Poll::Pending;
        }
        ready!(future.as_mut().poll(&mut Context::from_waker(&bell.clone().into())));
        (self.future, self.bell) = (None, None);
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, future::poll_fn};

    use super::*;

    fn task() -> (Arc<Bell>, Waker) {
        let bell = Arc::new(Bell { is_rung: false.into(), task: Waker::noop().clone() });
        (bell.clone(), bell.into())
    }

    #[test]
    fn it_is_polled_only_for_a_wake_up_or_a_new_task_and_wakes_the_newest() {
        let polls = RefCell::new(Vec::new());
        let mut rare = Rare::new(Box::pin(poll_fn(|context| {
            polls.borrow_mut().push(context.waker().clone());
            if polls.borrow().len() == 3 { Poll::Ready(()) } else { Poll::Pending }
        })));
        let ((_, first), (woken, second)) = (task(), task());
        for task in [&first, &first, &second, &second] {
            assert!(rare.poll(&Context::from_waker(task)).is_pending());
        }
        polls.borrow()[1].wake_by_ref();
        assert!(woken.is_rung.load(Acquire));
        assert!((0..2).all(|_| rare.poll(&Context::from_waker(&second)).is_ready()));
    }
}
