//! Threads that take jobs from one queue, and end when that is dropped.

use std::{
    io,
    sync::{Arc, Mutex, mpsc},
    thread,
};

pub struct Threads<T> {
    name: &'static str,
    count: usize,
    jobs: mpsc::Sender<T>,
    run: Arc<dyn Fn() + Send + Sync>,
}

impl<T: Send + 'static> Threads<T> {
    pub fn start(
        name: &'static str,
        count: usize,
        work: impl Fn(T) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let queue = Mutex::new(queue);
        let run = move || std::iter::from_fn(|| queue.lock().ok()?.recv().ok()).for_each(&work);
        let mut threads = Self { name, count: 0, jobs, run: Arc::new(run) };
        threads.grow_to(count).map(|()| threads)
    }

    pub fn grow_to(&mut self, count: usize) -> io::Result<()> {
        while self.count < count {
            let run = self.run.clone();
            thread::Builder::new().name(self.name.into()).spawn(move || run())?;
            self.count += 1;
        }
        Ok(())
    }

    pub fn send(&self, job: T) {
        _ = self.jobs.send(job);
    }
}
