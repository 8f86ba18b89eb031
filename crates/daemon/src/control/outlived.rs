//! The generations that processes at this address have left voters behind in. See
//! journal/decisions/later-generations.md.

use super::notes::Note;

const MOST_KEPT: usize = 4096;

pub struct Outlived {
    note: Note,
    pub generations: Vec<u64>,
}

impl Outlived {
    pub fn new(note: Note) -> Self {
        let generations = note.inherited.lines().filter_map(|line| line.parse().ok()).collect();
        Self { note, generations }
    }

    pub fn add(&mut self, generation: u64) {
        if self.generations.last() == Some(&generation) {
            return;
        }
        self.generations.push(generation);
        self.generations.drain(..self.generations.len().saturating_sub(MOST_KEPT));
        self.note.write(
            &String::from_iter(self.generations.iter().map(|id| format!("{id}\n"))),
            "before you restart this node, make sure that those which the recovery left out have ended",
        );
    }
}
