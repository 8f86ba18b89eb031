//! Where a step's tiles lie in its ranks' values, and the bytes of its item.
//!
//! Saves have both, so every later release must read them.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use moorings_client::{
    Order, Result,
    layers::{nonsense, refused},
};
use moorings_streams::STEP_MARK;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::StepTile;
use crate::{
    Dims, Region, Tiling,
    tiling::{OrderVotes, Packed, shows_its_order},
};

/// Of an item and its layout. It follows [`STEP_MARK`].
const VERSION: u8 = 1;

/// A model has only a few grids, so a field is as a rule tiled like one of so many before it.
const MOST_TILINGS_COMPARED: usize = 16;

/// What the ranks that have tiles of a field must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whole {
    pub name: String,
    /// These are as in [`Tiling::new`].
    pub dtype: (String, usize),
    pub shape: Dims<u64>,
    pub fill: Option<Vec<u8>>,
}

/// One rank's. Its value has these tiles end to end.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RankLayout {
    /// The last says whether the tile shows its order.
    pub tiles: Vec<(Whole, Region, Order, bool)>,
    /// The keys for which it gives something other than tiles.
    pub plain_keys: Vec<String>,
    /// Those for which it gives an empty list, which may stand for no tiles.
    pub empty_keys: Vec<String>,
}

impl RankLayout {
    pub fn add(
        &mut self,
        StepTile { whole, offset, elements, order, .. }: &StepTile,
    ) -> Result<()> {
        let region = Region { offset: offset.clone(), shape: elements.shape().into() };
        let refuse = |why: &str| refused(format!("the tile of {:?} {why}", whole.name));
        region.check_within(&whole.shape).map_err(|why| refuse(&why))?;
        if elements.item_bytes() != whole.dtype.1 || whole.dtype.1 == 0 {
            return Err(refuse(&format!("does not have elements of dtype {}", whole.dtype.0)));
        }
        self.tiles.push((
            whole.clone(),
            region,
            *order,
            shows_its_order(elements.distinct_lengths()),
        ));
        Ok(())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }
}

/// A step's layout is a list of these.
#[derive(Serialize, Deserialize)]
struct FieldLayout {
    whole: Whole,
    /// See [`OrderVotes`].
    order: Order,
    tiles: (Vec<Region>, Vec<Packed>),
    places: Vec<usize>,
}

pub struct StepField {
    pub name: String,
    pub tiling: Arc<Tiling>,
    /// For each tile, the place of its value among the item's handles.
    pub(super) places: Vec<usize>,
}

pub(super) type Digest = [u8; 32];

pub(super) fn digest_of(layout: &[u8]) -> Digest {
    digest(&SHA256, layout).as_ref().try_into().expect("that is its length")
}

/// What follows [`VERSION`] in an item. Its handles are the ranks' values, the layout, and then those of `plain`.
#[derive(Serialize, Deserialize)]
pub(super) struct StepBody<'a> {
    /// By this a reader knows a layout that it has met before.
    pub layout: Digest,
    pub rank_values: usize,
    /// Rank 0's other keys, as a message's body. It is empty if there are none.
    #[serde(with = "serde_bytes")]
    pub plain: &'a [u8],
}

impl<'a> StepBody<'a> {
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![STEP_MARK, VERSION]).expect("it is plain data")
    }

    pub fn from_bytes(payload: &'a [u8]) -> Result<Self> {
        match payload {
            [STEP_MARK, VERSION, rest @ ..] => {
                postcard::from_bytes(rest).map_err(|_| nonsense("a team's step"))
            }
            [STEP_MARK, newer, ..] => Err(refused(format!(
                "this step has format {newer}, and this Moorings reads {VERSION}; upgrade it"
            ))),
            _ => Err(nonsense("a team's step")),
        }
    }
}

pub(super) fn fields_of(layout: &[u8]) -> Result<Vec<StepField>> {
    let stored: Vec<FieldLayout> =
        postcard::from_bytes(layout).map_err(|_| nonsense("a team's step"))?;
    let (mut fields, mut tilings) = (Vec::new(), Vec::new());
    for FieldLayout { whole: Whole { name, dtype, shape, fill }, order, tiles, places } in stored {
        if places.len() != tiles.0.len() {
            return Err(nonsense("a team's step"));
        }
        let recent = &tilings[tilings.len().saturating_sub(MOST_TILINGS_COMPARED)..];
        let tiling = Tiling::of_packed((&shape, order), (&dtype.0, dtype.1), tiles, fill, recent)
            .map_err(|error| refused(format!("in the field {name:?}, {error}")))?;
        let tiling = Arc::new(tiling);
        tilings.push(tiling.clone());
        fields.push(StepField { name, tiling, places });
    }
    Ok(fields)
}

/// The layout of these ranks, if their tiles fit together.
pub(super) fn combine(ranks: &[RankLayout]) -> Result<Vec<u8>> {
    let (mut fields, mut firsts) = (Vec::<FieldLayout>::new(), FxHashMap::default());
    let (mut place, mut votes) = (0, Vec::new());
    for (rank, layout) in ranks.iter().enumerate() {
        let mut start = 0;
        for (whole, region, order, is_shown) in &layout.tiles {
            let &mut (index, first) = firsts.entry(&whole.name).or_insert_with(|| {
                let (whole, tiles) = (whole.clone(), Default::default());
                fields.push(FieldLayout { whole, order: Order::C, tiles, places: vec![] });
                votes.push(OrderVotes::default());
                (fields.len() - 1, rank)
            });
            let field = &mut fields[index];
            field.whole.agree_with(whole).map_err(|why| {
                refused(format!("ranks {first} and {rank} give the field {:?} {why}", whole.name))
            })?;
            votes[index].add(*order, *is_shown);
            field.order = votes[index].order();
            if !region.is_empty() {
                field.tiles.0.push(region.clone());
                field.tiles.1.push(Packed { start, order: *order });
                field.places.push(place);
                start += region.shape.iter().product::<u64>() * whole.dtype.1 as u64;
            }
        }
        place += usize::from(start > 0);
    }
    for (rank, layout) in ranks.iter().enumerate() {
        if let Some((key, (_, other))) =
            layout.plain_keys.iter().find_map(|it| firsts.get_key_value(it))
        {
            return Err(refused(format!(
                "rank {other} gives a Tile for {key:?}, and rank {rank} something else; give a Tile, or leave the key out"
            )));
        }
    }
    check_plain_keys(ranks)?;
    let layout = postcard::to_stdvec(&fields).expect("it is plain data");
    fields_of(&layout).map(|_| layout)
}

/// Readers get only rank 0's values, so a key that it lacks would be lost.
fn check_plain_keys(ranks: &[RankLayout]) -> Result<()> {
    let delivered = FxHashSet::from_iter(ranks[0].plain_keys.iter().chain(&ranks[0].empty_keys));
    for (rank, layout) in ranks.iter().enumerate() {
        if let Some(key) = layout.plain_keys.iter().find(|it| !delivered.contains(it)) {
            return Err(refused(format!(
                "rank {rank} gives a value for {key:?} and rank 0 gives none, but readers get only rank 0's; give it \
                 as a Tile, or have rank 0 give it"
            )));
        }
    }
    Ok(())
}

impl Whole {
    /// One that gives no fill value takes the other's.
    fn agree_with(&mut self, other: &Self) -> Result<(), String> {
        if self.shape != other.shape {
            return Err(format!("the shapes {:?} and {:?}", self.shape, other.shape));
        } else if self.dtype != other.dtype {
            return Err(format!(
                "the dtypes {} and {}; convert them to one",
                self.dtype.0, other.dtype.0
            ));
        }
        match other
            .fill
            .as_ref()
            .is_none_or(|fill| self.fill.get_or_insert_with(|| fill.clone()) == fill)
        {
            true => Ok(()),
            false => Err("different fill values".into()),
        }
    }
}
